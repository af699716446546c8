package io.yardmaster.storagenode.read;

import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.Aggregation;
import java.util.Arrays;

/** Folds a chunk of an AGGREGATE replica, each column by its aggregation (R4). */
final class AggregateFold {
  private AggregateFold() {}

  /** Returns one row for each group. */
  static Batch foldChunk(Chunk chunk, KeyGroups groups, Projection projection) {
    Batch rows = chunk.rows();
    int[] lastRows = groups.findLastRows();
    return Batch.createLazy(
        groups.count(),
        rows.getColumnCount(),
        index -> {
          Aggregation aggregation = projection.getColumn(index).getAggregation();
          return switch (aggregation) {
            case SUM -> sumValues(rows.getColumn(index), groups);
            case MIN, MAX, REPLACE_IF_NOT_NULL ->
                selectValues(rows.getColumn(index), groups, aggregation);
            default -> rows.getColumn(index).select(lastRows, lastRows.length);
          };
        });
  }

  private static Vector selectValues(Vector column, KeyGroups groups, Aggregation aggregation) {
    int[] ids = groups.ids();
    int[] selectedRows = new int[groups.count()];
    Arrays.fill(selectedRows, -1);
    int sign = aggregation == Aggregation.MIN ? -1 : 1;
    for (int row = 0; row < ids.length; row++) {
      int selectedRow = selectedRows[ids[row]];
      if (!column.isNull(row)
          && (selectedRow < 0
              || aggregation == Aggregation.REPLACE_IF_NOT_NULL
              || sign * column.compareValues(row, column, selectedRow) > 0)) {
        selectedRows[ids[row]] = row;
      }
    }
    return column.mayHaveNulls()
        ? column.selectOrNull(selectedRows, selectedRows.length)
        : column.select(selectedRows, selectedRows.length);
  }

  private static Vector sumValues(Vector column, KeyGroups groups) {
    Vector sums =
        switch (column.getType().getKind()) {
          case BIGINT -> sumIntegers(column, groups);
          case DOUBLE -> sumDoubles(column, groups);
          default -> sumDecimals(column, groups);
        };
    if (!column.mayHaveNulls()) {
      return sums;
    }
    // A NULL is stored as 0 and adds nothing, but the sum of only NULLs is NULL.
    int[] sumRows = new int[groups.count()];
    Arrays.fill(sumRows, -1);
    for (int row = 0; row < column.size(); row++) {
      if (!column.isNull(row)) {
        sumRows[groups.ids()[row]] = groups.ids()[row];
      }
    }
    return sums.selectOrNull(sumRows, sumRows.length);
  }

  private static Vector sumIntegers(Vector column, KeyGroups groups) {
    int[] ids = groups.ids();
    long[] sums = new long[groups.count()];
    for (int row = 0; row < ids.length; row++) {
      sums[ids[row]] += column.getLong(row);
    }
    return Vector.wrap(column.getType(), sums);
  }

  private static Vector sumDoubles(Vector column, KeyGroups groups) {
    int[] ids = groups.ids();
    long[] sums = new long[groups.count()];
    Arrays.fill(
        sums, Double.doubleToRawLongBits(-0.0)); // Unlike 0, it leaves every addend unchanged.
    for (int row = 0; row < ids.length; row++) {
      sums[ids[row]] =
          Double.doubleToRawLongBits(
              Double.longBitsToDouble(sums[ids[row]]) + column.getDouble(row));
    }
    return Vector.wrap(column.getType(), sums);
  }

  private static Vector sumDecimals(Vector column, KeyGroups groups) {
    int[] ids = groups.ids();
    long[] lowWords = new long[groups.count()];
    long[] highWords = new long[groups.count()];
    for (int row = 0; row < ids.length; row++) {
      int id = ids[row];
      lowWords[id] += column.getLong(row);
      highWords[id] +=
          column.getHighWord(row)
              + (Long.compareUnsigned(lowWords[id], column.getLong(row)) < 0 ? 1 : 0);
    }
    VectorBuilder sums = new VectorBuilder(column.getType(), groups.count());
    for (int id = 0; id < groups.count(); id++) {
      sums.appendDecimal(highWords[id], lowWords[id]);
    }
    return sums.build();
  }
}
