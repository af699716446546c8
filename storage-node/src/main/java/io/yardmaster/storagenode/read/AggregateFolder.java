package io.yardmaster.storagenode.read;

import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.TypeKind;
import io.yardmaster.storagenode.rowset.ColumnList;
import java.util.Arrays;

/** Folds the rows of an AGGREGATE key, each column by its aggregation (R4). */
final class AggregateFolder extends RowFolder {
  private final Aggregation[] aggregations;
  private final TypeKind[] kinds;

  /** Whether a SUM has had two values, so that its words replace the reference to a single one. */
  private final boolean[] hasSum;

  /** The bits of a DOUBLE, or the low half of an integer. */
  private final long[] lowWords;

  private final long[] highWords;

  AggregateFolder(Projection projection) {
    super(projection);
    ColumnList columns = projection.getOutputColumns();
    aggregations = new Aggregation[columns.size()];
    kinds = new TypeKind[columns.size()];
    Arrays.setAll(aggregations, column -> columns.get(column).getAggregation());
    Arrays.setAll(kinds, column -> columns.get(column).getType().getKind());
    hasSum = new boolean[columns.size()];
    lowWords = new long[columns.size()];
    highWords = new long[columns.size()];
  }

  @Override
  boolean foldsKeys() {
    return true;
  }

  @Override
  void foldRow(RunCursor cursor) {
    int row = cursor.row;
    for (int column = 0; column < inputIndexes.length; column++) {
      Aggregation aggregation = aggregations[column];
      Vector input = cursor.columns[inputIndexes[column]];
      if (aggregation == Aggregation.NO_AGGREGATION
          || (input.isNull(row) && aggregation != Aggregation.REPLACE)) {
        continue;
      }
      if (valueVectors[column].isNull(valueRows[column])) {
        setValue(column, input, row);
      } else if (aggregation == Aggregation.SUM) {
        addToSum(column, input, row);
      } else if (replacesValue(column, input, row)) {
        setValue(column, input, row);
      }
    }
  }

  @Override
  void finishRow(BatchBuilder output) {
    for (int column = 0; column < inputIndexes.length; column++) {
      VectorBuilder builder = output.getColumn(column);
      if (!hasSum[column]) {
        builder.appendFrom(valueVectors[column], valueRows[column]);
      } else if (kinds[column] == TypeKind.DECIMAL) {
        builder.appendDecimal(highWords[column], lowWords[column]);
      } else {
        builder.appendLong(lowWords[column]);
      }
      hasSum[column] = false;
    }
    output.finishRows(1);
  }

  private boolean replacesValue(int column, Vector input, int row) {
    return switch (aggregations[column]) {
      case MIN -> input.compareValues(row, valueVectors[column], valueRows[column]) < 0;
      case MAX -> input.compareValues(row, valueVectors[column], valueRows[column]) > 0;
      default -> true;
    };
  }

  private void addToSum(int column, Vector input, int row) {
    if (!hasSum[column]) {
      hasSum[column] = true;
      lowWords[column] = valueVectors[column].getLong(valueRows[column]);
      highWords[column] = valueVectors[column].getHighWord(valueRows[column]);
    }
    if (kinds[column] == TypeKind.DOUBLE) {
      lowWords[column] =
          Double.doubleToRawLongBits(
              Double.longBitsToDouble(lowWords[column]) + input.getDouble(row));
      return;
    }
    long addend = input.getLong(row);
    lowWords[column] += addend;
    highWords[column] +=
        input.getHighWord(row) + (Long.compareUnsigned(lowWords[column], addend) < 0 ? 1 : 0);
  }
}
