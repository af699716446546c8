package io.yardmaster.storagenode.read;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.storagenode.rowset.Batches;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Returns the contents of runs that need no fold, one run after the other. */
final class RunConcatenator implements BatchReader {
  private final List<RunReader> readers;
  private final Projection projection;
  private int readerIndex;

  RunConcatenator(List<RunReader> readers, Projection projection) {
    this.readers = readers;
    this.projection = projection;
  }

  @Override
  public @Nullable Batch readBatch() {
    for (; readerIndex < readers.size(); readerIndex++) {
      Batch batch = readers.get(readerIndex).readBatch();
      if (batch != null) {
        return projection.selectOutput(
            Batches.removeRows(batch, -1, projection.getDeleteMarkerIndex()));
      }
    }
    return null;
  }
}
