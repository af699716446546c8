package io.yardmaster.ingest.lookup;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import java.util.List;

/** What a lookup reads of the stored rows of a load's keys. */
interface LookupRule {
  Table table();

  /** Returns the value columns whose stored values the rule needs. */
  List<Column> getReadColumns();

  /** Returns what the rule retains of scanned rows, which start with the key columns. */
  default Batch reduceRows(Batch rows) {
    return rows;
  }
}
