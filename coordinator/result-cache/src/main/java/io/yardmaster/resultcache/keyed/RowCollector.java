package io.yardmaster.resultcache.keyed;

import static com.google.common.base.Preconditions.checkState;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import io.yardmaster.resultcache.run.PackedRowList;
import java.util.ArrayList;
import java.util.List;

/**
 * Collects the {@link WeightedRows} that several runs have in the columns of one layout, within a
 * {@link ReadLimit}, and copies each value once. Not thread-safe.
 */
final class RowCollector {
  private final KeyedColumns layout;
  private final List<DataType> types;
  private final ReadLimit limit;
  private final List<Batch> batches = new ArrayList<>();
  private final List<StoredRows> storedRows = new ArrayList<>();
  private int rowCount;

  private static final class StoredRows {
    final PackedRowList rows;
    final int[] columns;

    StoredRows(PackedRowList rows, int[] columns) {
      this.rows = rows;
      this.columns = columns;
    }
  }

  RowCollector(KeyedColumns layout, ReadLimit limit) {
    this.layout = layout;
    this.limit = limit;
    types = WeightedRows.appendWeightType(layout.getTypes());
  }

  KeyedColumns getLayout() {
    return layout;
  }

  ReadLimit getLimit() {
    return limit;
  }

  void addBatch(Batch rows) {
    limit.reserveStrings(WeightedRows.sumStringLengths(rows));
    batches.add(rows);
    rowCount += rows.getRowCount();
  }

  /** {@code columns} are the indexes in {@code rows} of the layout's columns and of the weight. */
  void addStoredRows(PackedRowList rows, int[] columns) {
    for (int index = 0; index < columns.length; index++) {
      if (Types.isString(types.get(index))) {
        limit.reserveStrings(rows.sumStringLengths(columns[index]));
      }
    }
    storedRows.add(new StoredRows(rows, columns));
    rowCount += rows.size();
  }

  /** Returns the sum of the rows, which may remove some that it does not add. */
  Batch sumChanges() {
    return WeightedRows.cancelRemovals(
        storedRows.isEmpty() && batches.size() == 1
            ? batches.getFirst()
            : Batch.createLazy(rowCount, types.size(), this::concatenateColumn));
  }

  /** Returns the sum of the rows, which must add each row that they remove. */
  Batch sumRows() {
    Batch rows = sumChanges();
    checkState(!WeightedRows.hasRemovals(rows), "A delta removes an unknown row");
    return rows;
  }

  private Vector concatenateColumn(int column) {
    VectorBuilder values = new VectorBuilder(types.get(column), rowCount);
    for (Batch batch : batches) {
      values.appendAll(batch.getColumn(column));
    }
    for (StoredRows stored : storedRows) {
      stored.rows.appendColumn(stored.columns[column], values);
    }
    return values.build();
  }
}
