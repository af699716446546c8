package io.yardmaster.query.operator;

import com.google.common.math.LongMath;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.planner.plan.WindowCall;
import io.yardmaster.query.spill.RowStore;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/** The window functions that are not aggregates. */
final class AnalyticFunctions implements WindowFunction {
  private final WindowCall.Analytic call;
  private final WindowRows rows;

  /** Frames only move forward, so a search for a value that is not NULL continues here. */
  private int searchRow;

  private int lastNonNullRow = RowStore.NO_ROW;

  AnalyticFunctions(WindowCall.Analytic call, WindowRows rows) {
    this.call = call;
    this.rows = rows;
  }

  @Override
  public Vector computeBlock() {
    return switch (call.kind()) {
      case ROW_NUMBER -> computeLongs(row -> row - rows.getPartitionStart(row) + 1L);
      case RANK -> computeLongs(row -> rows.getPeerStart(row) - rows.getPartitionStart(row) + 1L);
      case DENSE_RANK -> computeLongs(rows::getDenseRank);
      case NTILE -> computeLongs(this::computeTile);
      case PERCENT_RANK ->
          computeFractions(rows::getPeerStart, row -> Math.max(1, getPartitionSize(row) - 1));
      case CUME_DIST -> computeFractions(rows::getPeerEnd, this::getPartitionSize);
      case LAG -> selectNeighbors(-getConstant(1));
      case LEAD -> selectNeighbors(getConstant(1));
      case FIRST_VALUE -> selectInFrames(this::findFirstValue);
      case LAST_VALUE -> selectInFrames(this::findLastValue);
      case NTH_VALUE ->
          selectInFrames(
              row ->
                  LongMath.saturatedAdd(rows.getFrameStart(row, call.frame()), getConstant(1) - 1));
    };
  }

  private Vector computeLongs(IntToLongFunction function) {
    long[] results = new long[rows.getBlock().getRowCount()];
    Arrays.setAll(results, index -> function.applyAsLong(rows.getBlockStart() + index));
    return Vector.wrap(call.type(), results);
  }

  /** Divides the count of a partition's rows before {@code boundary} by {@code denominator}. */
  private Vector computeFractions(IntUnaryOperator boundary, IntUnaryOperator denominator) {
    return computeLongs(
        row ->
            Double.doubleToLongBits(
                (double) (boundary.applyAsInt(row) - rows.getPartitionStart(row))
                    / denominator.applyAsInt(row)));
  }

  /** The first tiles have one row more than the others. */
  private long computeTile(int row) {
    long tileCount = getConstant(0);
    long index = (long) row - rows.getPartitionStart(row);
    long smallTileSize = getPartitionSize(row) / tileCount;
    long largeTileCount = getPartitionSize(row) % tileCount;
    boolean isInLargeTile = index < largeTileCount * (smallTileSize + 1);
    return 1
        + (isInLargeTile ? index / (smallTileSize + 1) : (index - largeTileCount) / smallTileSize);
  }

  private Vector selectNeighbors(long offset) {
    int[] neighbors =
        rows.mapBlockRows(
            row ->
                restrictRow(
                    LongMath.saturatedAdd(row, offset),
                    rows.getPartitionStart(row),
                    rows.getPartitionEnd(row)));
    Vector values = selectValues(neighbors);
    Vector defaults = rows.getBlock().getColumn(call.arguments().get(2));
    VectorBuilder results = new VectorBuilder(call.type(), neighbors.length);
    for (int index = 0; index < neighbors.length; index++) {
      results.appendFrom(neighbors[index] == RowStore.NO_ROW ? defaults : values, index);
    }
    return results.build();
  }

  /** Returns the first argument at the row that {@code locator} gives, if that is in the frame. */
  private Vector selectInFrames(IntToLongFunction locator) {
    return selectValues(
        rows.mapBlockRows(
            row ->
                restrictRow(
                    locator.applyAsLong(row),
                    rows.getFrameStart(row, call.frame()),
                    rows.getFrameEnd(row, call.frame()))));
  }

  private int findFirstValue(int row) {
    searchRow = Math.max(searchRow, rows.getFrameStart(row, call.frame()));
    while (skipsNulls() && searchRow < rows.getPartitionEnd(row) && isNull(searchRow)) {
      searchRow++;
    }
    return searchRow;
  }

  private int findLastValue(int row) {
    int end = rows.getFrameEnd(row, call.frame());
    if (!skipsNulls()) {
      return end - 1;
    }
    for (; searchRow < end; searchRow++) {
      lastNonNullRow = isNull(searchRow) ? lastNonNullRow : searchRow;
    }
    return lastNonNullRow;
  }

  private boolean skipsNulls() {
    return call.arguments().size() == 2;
  }

  private boolean isNull(int row) {
    RowStore.Page page = rows.getStore().getPage(row);
    return page.rows().getColumn(call.arguments().getFirst()).isNull(row - page.start());
  }

  private Vector selectValues(int[] selectedRows) {
    return rows.getStore().selectValues(call.arguments().getFirst(), selectedRows);
  }

  private static int restrictRow(long row, int start, int end) {
    return row >= start && row < end ? (int) row : RowStore.NO_ROW;
  }

  private int getPartitionSize(int row) {
    return rows.getPartitionEnd(row) - rows.getPartitionStart(row);
  }

  private long getConstant(int argumentIndex) {
    return rows.getBlock().getColumn(call.arguments().get(argumentIndex)).getLong(0);
  }
}
