package io.yardmaster.ingest.transaction;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.metadata.Columns;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** An integer or decimal SUM column, with its index in a write. Nodes let its sums wrap (R4). */
public record SumColumn(int index, Column column) {
  /** Exceeds the relative rounding error of a floating-point sum over any chunk. */
  private static final double ROUNDING_MARGIN = 1 + 1e-9;

  public static List<SumColumn> listColumns(WriteSchema schema) {
    List<SumColumn> columns = new ArrayList<>();
    for (int index = 0; index < schema.columns().size(); index++) {
      Column column = schema.columns().get(index);
      if (Columns.isExactSum(column)) {
        columns.add(new SumColumn(index, column));
      }
    }
    return columns;
  }

  /** Returns {@code PartitionWrite.sum_bound} by partition id; empty without SUM columns. */
  public static Map<Long, Double> computeBounds(WriteSchema schema, PartitionedRows rows) {
    Map<Long, Double> bounds = new TreeMap<>();
    for (SumColumn column : listColumns(schema)) {
      rows.batches()
          .forEach(
              (partitionId, batch) ->
                  bounds.merge(partitionId, column.computeBound(batch), Math::max));
    }
    return bounds;
  }

  public BigDecimal getMaxValue() {
    DataType type = column.getType();
    return Types.isDecimal(type)
        ? BigDecimal.TEN
            .pow(type.getPrecision())
            .subtract(BigDecimal.ONE)
            .movePointLeft(type.getScale())
        : BigDecimal.valueOf(Long.MAX_VALUE);
  }

  public BigDecimal getMinValue() {
    return Types.isDecimal(column.getType())
        ? getMaxValue().negate()
        : BigDecimal.valueOf(Long.MIN_VALUE);
  }

  private double computeBound(Batch rows) {
    Vector values = rows.getColumn(index);
    boolean isDecimal = Types.isDecimal(column.getType());
    double magnitude = 0;
    for (int row = 0; row < rows.getRowCount(); row++) {
      if (!values.isNull(row)) {
        magnitude +=
            Math.abs(
                isDecimal ? values.getDecimal(row).doubleValue() : (double) values.getLong(row));
      }
    }
    // A bound of 0 stands for none.
    return Math.nextUp(ROUNDING_MARGIN * magnitude / getMaxValue().doubleValue());
  }
}
