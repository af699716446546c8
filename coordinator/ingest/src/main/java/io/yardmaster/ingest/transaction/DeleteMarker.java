package io.yardmaster.ingest.transaction;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.TableDefinition;
import java.util.List;
import java.util.stream.IntStream;

/** The column of a write that marks deleted keys. {@code index} is -1 if the write has none. */
public record DeleteMarker(int index) {
  public static DeleteMarker of(Table table, WriteSchema schema) {
    TableDefinition definition = table.definition();
    return new DeleteMarker(
        definition.hasDeleteMarkerColumnId()
            ? schema.findColumnIndexes(List.of(definition.getDeleteMarkerColumnId())).getFirst()
            : -1);
  }

  /** Requires that the write has the column. */
  public boolean isSet(Batch rows, int row) {
    Vector markers = rows.getColumn(index);
    return !markers.isNull(row) && markers.getBoolean(row);
  }

  boolean isSetInAnyRow(PartitionedRows rows) {
    return index >= 0
        && rows.batches().values().stream()
            .anyMatch(
                batch ->
                    IntStream.range(0, batch.getRowCount()).anyMatch(row -> isSet(batch, row)));
  }
}
