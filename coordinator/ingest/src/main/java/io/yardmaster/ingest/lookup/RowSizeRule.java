package io.yardmaster.ingest.lookup;

import static java.util.Objects.requireNonNull;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.ingest.transaction.DeleteMarker;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.Columns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.LoadKeys.EnlargedRow;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the strings that several writes store for one key within a protocol frame (N4). A short
 * value needs no lookup, because those of all columns together fit the frame's reserve.
 */
public record RowSizeRule(Table table, WriteSchema schema, List<Column> stringColumns)
    implements LookupRule {
  private static final int MAX_CHECKED_BYTES = Columns.MAX_CHECKED_STRING_BYTES;
  private static final int MAX_UNCHECKED_BYTES = 3 << 20;

  /**
   * Returns the rule if writes of {@code schema} keep stored strings, and those can exceed a frame.
   */
  public static Optional<RowSizeRule> find(Table table, WriteSchema schema) {
    TableDefinition definition = table.definition();
    if (!schema.partial() && definition.getKeyModel() != KeyModel.AGGREGATE) {
      return Optional.empty();
    }
    List<ColumnDefinition> columns =
        definition.getColumnsList().stream()
            .skip(definition.getKeyColumnCount())
            .filter(column -> Types.isString(column.getColumn().getType()))
            .toList();
    long maxBytes =
        columns.stream()
            .mapToLong(
                column ->
                    column.getMaxLength() > 0 ? column.getMaxLength() : Types.MAX_STRING_BYTES)
            .sum();
    return maxBytes <= MAX_CHECKED_BYTES + MAX_UNCHECKED_BYTES
        ? Optional.empty()
        : Optional.of(
            new RowSizeRule(
                table, schema, columns.stream().map(ColumnDefinition::getColumn).toList()));
  }

  /** Returns the columns whose stored value can outlast the write. */
  @Override
  public List<Column> getReadColumns() {
    return stringColumns.stream()
        .filter(
            column ->
                schema.partial()
                    ? !schema.columns().contains(column)
                    : column.getAggregation() != Aggregation.REPLACE)
        .toList();
  }

  /** Replaces each string value with its length. */
  @Override
  public Batch reduceRows(Batch rows) {
    Vector[] vectors = new Vector[rows.getColumnCount()];
    Arrays.setAll(
        vectors,
        index ->
            index < table.definition().getKeyColumnCount()
                ? rows.getColumn(index)
                : measureStrings(rows.getColumn(index)));
    return Batch.of(rows.getRowCount(), vectors);
  }

  /** Returns the selected rows that have a value which is not short. */
  BitSet findLargeRows(Batch rows, RowSelection selection) {
    BitSet largeRows = new BitSet();
    for (int index = 0; index < rows.getColumnCount(); index++) {
      Vector values = rows.getColumn(index);
      for (int row = 0; Types.isString(values.getType()) && row < rows.getRowCount(); row++) {
        if (isLong(values.getStringLength(row)) && selection.isSelected(row)) {
          largeRows.set(row);
        }
      }
    }
    return largeRows;
  }

  /**
   * Rejects each of {@code largeRows} that could exceed the limit together with its stored row and
   * the load's earlier rows. Adds the others to {@code rowSizeTracker}.
   */
  void rejectRows(
      Batch rows,
      BitSet largeRows,
      StoredRows stored,
      RowSizeTracker rowSizeTracker,
      RowSelection selection) {
    long[] keyHashes = RowHashes.hashRows(rows, table.definition().getKeyColumnCount());
    List<Column> readColumns = getReadColumns();
    DeleteMarker deleteMarker = DeleteMarker.of(table, schema);
    for (int row : largeRows.stream().toArray()) {
      List<@Nullable Object> storedLengths = stored.findValues(stored.getKey(rows, row));
      if (schema.partial() && deleteMarker.isSet(rows, row)) {
        continue;
      }
      EnlargedRow.Builder enlarged = rowSizeTracker.getRow(keyHashes[row]).toBuilder();
      long byteCount = 0;
      for (Column column : stringColumns) {
        int readIndex = readColumns.indexOf(column);
        int writtenIndex = schema.columns().indexOf(column);
        int writtenBytes =
            Math.max(
                enlarged.getWrittenBytesByColumnIdOrDefault(column.getColumnId(), 0),
                writtenIndex < 0 ? 0 : rows.getColumn(writtenIndex).getStringLength(row));
        if (isLong(writtenBytes)) {
          enlarged.putWrittenBytesByColumnId(column.getColumnId(), writtenBytes);
        }
        byteCount +=
            Math.max(
                readIndex < 0 || storedLengths == null
                    ? 0
                    : Values.toLong(requireNonNull(storedLengths.get(readIndex))),
                writtenBytes);
      }
      if (byteCount > MAX_CHECKED_BYTES) {
        selection.rejectRow(
            row,
            "with the stored values of its key, the row's strings would have %d bytes, expected at most %d"
                .formatted(byteCount, MAX_CHECKED_BYTES));
      } else {
        rowSizeTracker.putRow(enlarged.setStringBytes((int) byteCount).build());
      }
    }
  }

  private boolean isLong(int byteCount) {
    return byteCount > MAX_UNCHECKED_BYTES / stringColumns.size();
  }

  private static Vector measureStrings(Vector strings) {
    VectorBuilder lengths = new VectorBuilder(Types.BIGINT, strings.size());
    for (int row = 0; row < strings.size(); row++) {
      lengths.appendLong(strings.getStringLength(row));
    }
    return lengths.build();
  }
}
