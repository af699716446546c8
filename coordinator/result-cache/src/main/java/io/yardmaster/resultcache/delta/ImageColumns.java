package io.yardmaster.resultcache.delta;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import java.util.List;

/**
 * The columns with which the rows of changed keys are read, indexed and folded.
 *
 * @param values those of the readers; with a sequence column, followed by it and the delete marker
 * @param readerValueCount the number of leading {@code values} that deltas have
 */
record ImageColumns(List<Column> keys, List<Column> values, int readerValueCount) {
  static ImageColumns of(Table table, List<Column> readerColumns) {
    TableDefinition definition = table.definition();
    List<Column> keys = table.getKeyColumns();
    List<Column> deltaColumns = ColumnRows.mergeColumns(keys, readerColumns);
    List<Column> foldColumns =
        definition.getColumnsList().stream()
            .map(ColumnDefinition::getColumn)
            .filter(
                column ->
                    definition.hasSequenceColumnId()
                        && (column.getColumnId() == definition.getSequenceColumnId()
                            || column.getColumnId() == definition.getDeleteMarkerColumnId()))
            .toList();
    List<Column> all = ColumnRows.mergeColumns(deltaColumns, foldColumns);
    return new ImageColumns(
        keys, all.subList(keys.size(), all.size()), deltaColumns.size() - keys.size());
  }

  /** Returns the keys, followed by the values. */
  List<Column> listAllColumns() {
    return ColumnRows.mergeColumns(keys, values);
  }

  List<Column> listDeltaColumns() {
    return ColumnRows.mergeColumns(keys, values.subList(0, readerValueCount));
  }

  /** {@code rows} have {@link #listAllColumns}. */
  Batch selectKeys(Batch rows) {
    return Batch.createLazy(rows.getRowCount(), keys.size(), rows::getColumn);
  }

  /** {@code rows} have {@link #listAllColumns}. */
  Batch selectValues(Batch rows) {
    return Batch.createLazy(
        rows.getRowCount(), values.size(), index -> rows.getColumn(keys.size() + index));
  }
}
