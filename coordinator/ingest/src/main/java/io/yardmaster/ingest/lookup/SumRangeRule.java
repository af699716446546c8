package io.yardmaster.ingest.lookup;

import com.google.common.collect.Lists;
import com.google.common.collect.Range;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.ingest.transaction.SumColumn;
import io.yardmaster.ingest.transaction.WriteSchema;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.Column;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a load that would take a stored SUM out of its type's range.
 *
 * @param unreadBound the sum bound of the load's earlier chunks, which no lookup can see
 */
record SumRangeRule(Table table, WriteSchema schema, double unreadBound) implements MergeRule {

  @Override
  public List<Column> getReadColumns() {
    return Lists.transform(SumColumn.listColumns(schema), SumColumn::column);
  }

  @Override
  public WriteSchema getOutputSchema() {
    return schema;
  }

  @Override
  public Batch mergeRows(Batch rows, StoredRows stored) {
    List<SumColumn> columns = SumColumn.listColumns(schema);
    List<Range<BigDecimal>> ranges = columns.stream().map(this::getSafeRange).toList();
    for (int row = 0; row < rows.getRowCount(); row++) {
      List<@Nullable Object> key = stored.getKey(rows, row);
      List<@Nullable Object> previous = stored.findValues(key);
      List<@Nullable Object> sums = new ArrayList<>(columns.size());
      for (int index = 0; index < columns.size(); index++) {
        SumColumn column = columns.get(index);
        BigDecimal sum =
            toDecimal(previous == null ? null : previous.get(index))
                .add(toDecimal(rows.getColumn(column.index()).getObject(row)));
        if (!ranges.get(index).contains(sum)) {
          throw createRangeError(column, key);
        }
        sums.add(sum);
      }
      stored.putValues(key, sums);
    }
    return rows;
  }

  /** Returns the largest magnitude in {@code stored}, as a fraction of its type's limit. */
  double computeMaxBound(StoredRows stored) {
    double[] limits =
        SumColumn.listColumns(schema).stream()
            .mapToDouble(column -> column.getMaxValue().doubleValue())
            .toArray();
    double maxBound = 0;
    for (List<@Nullable Object> sums : stored.listValues()) {
      for (int index = 0; sums != null && index < limits.length; index++) {
        maxBound =
            Math.max(maxBound, Math.abs(toDecimal(sums.get(index)).doubleValue()) / limits[index]);
      }
    }
    return maxBound;
  }

  private Range<BigDecimal> getSafeRange(SumColumn column) {
    BigDecimal fraction = BigDecimal.ONE.subtract(BigDecimal.valueOf(Math.min(1, unreadBound)));
    return Range.closed(
        column.getMinValue().multiply(fraction), column.getMaxValue().multiply(fraction));
  }

  /** It omits the sum, from which a sender without SELECT_PRIV could compute the stored value. */
  private YardmasterException createRangeError(SumColumn column, List<@Nullable Object> key) {
    ColumnDefinition definition = table.getColumn(column.column().getColumnId());
    return new YardmasterException(
        ErrorCode.INVALID_DATA,
        "Key %s: SUM column %s would reach a value that %s"
            .formatted(
                key,
                definition.getName(),
                unreadBound == 0
                    ? "is outside its range of %s to %s"
                        .formatted(column.getMinValue(), column.getMaxValue())
                    : "together with the load's earlier rows could exceed its range; send these rows in smaller loads"));
  }

  private static BigDecimal toDecimal(@Nullable Object value) {
    return switch (value) {
      case null -> BigDecimal.ZERO;
      case BigDecimal decimal -> decimal;
      default -> BigDecimal.valueOf(Values.toLong(value));
    };
  }
}
