package io.yardmaster.query.spill;

import io.yardmaster.engine.vector.Batch;

/** A copy of some rows, whose memory is reserved until any one thread takes them. */
record ReservedPage(Batch rows, long byteCount, Workspace.Allocation memory) {
  /** The objects around a column's values, which dominate a page of very few rows. */
  private static final long COLUMN_OVERHEAD_BYTES = 128;

  static ReservedPage copyOf(Batch page, Workspace workspace) {
    long byteCount =
        PageFile.measureRows(page) + COLUMN_OVERHEAD_BYTES * (page.getColumnCount() + 1);
    Workspace.Allocation memory = workspace.createAllocation();
    memory.resize(byteCount);
    return new ReservedPage(page.compact(), byteCount, memory);
  }

  Batch takeRows() {
    memory.resize(0);
    return rows;
  }
}
