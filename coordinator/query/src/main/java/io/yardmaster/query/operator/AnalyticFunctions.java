package io.yardmaster.query.operator;

import com.google.common.math.LongMath;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.planner.plan.WindowCall;
import java.util.Arrays;
import java.util.function.IntToLongFunction;
import java.util.function.IntUnaryOperator;

/** The window functions that are not aggregates. */
final class AnalyticFunctions {
  private static final int NO_ROW = -1;

  private final WindowCall.Analytic call;
  private final WindowRows rows;
  private final int rowCount;

  private AnalyticFunctions(WindowCall.Analytic call, WindowRows rows) {
    this.call = call;
    this.rows = rows;
    this.rowCount = rows.getBatch().getRowCount();
  }

  /** Returns the result of {@code call} for each of {@code rows}. */
  static Vector computeCall(WindowCall.Analytic call, WindowRows rows) {
    return new AnalyticFunctions(call, rows).computeResults();
  }

  private Vector computeResults() {
    return switch (call.kind()) {
      case ROW_NUMBER -> computeLongs(row -> row - rows.getPartitionStart(row) + 1L);
      case RANK -> computeLongs(row -> rows.getPeerStart(row) - rows.getPartitionStart(row) + 1L);
      case DENSE_RANK -> computeLongs(rows::getDenseRank);
      case NTILE -> computeLongs(this::computeTile);
      case PERCENT_RANK ->
          computeFractions(rows::getPeerStart, row -> Math.max(1, getPartitionSize(row) - 1));
      case CUME_DIST -> computeFractions(rows::getPeerEnd, this::getPartitionSize);
      case LAG -> selectNeighbors(-1);
      case LEAD -> selectNeighbors(1);
      case FIRST_VALUE -> selectInFrames(row -> rows.getFrameStart(row, call.frame()));
      case LAST_VALUE -> selectInFrames(row -> rows.getFrameEnd(row, call.frame()) - 1L);
      case NTH_VALUE ->
          selectInFrames(
              row ->
                  LongMath.saturatedAdd(
                      rows.getFrameStart(row, call.frame()), getArgument(1).getLong(row) - 1));
    };
  }

  private Vector computeLongs(IntToLongFunction function) {
    long[] results = new long[rowCount];
    Arrays.setAll(results, function);
    return Vector.wrap(call.type(), results);
  }

  /** Divides the count of a partition's rows before {@code boundary} by {@code denominator}. */
  private Vector computeFractions(IntUnaryOperator boundary, IntUnaryOperator denominator) {
    VectorBuilder results = new VectorBuilder(call.type(), rowCount);
    for (int row = 0; row < rowCount; row++) {
      results.appendDouble(
          (double) (boundary.applyAsInt(row) - rows.getPartitionStart(row))
              / denominator.applyAsInt(row));
    }
    return results.build();
  }

  /** The first tiles have one row more than the others. */
  private long computeTile(int row) {
    long tileCount = getArgument(0).getLong(row);
    long index = (long) row - rows.getPartitionStart(row);
    long smallTileSize = getPartitionSize(row) / tileCount;
    long largeTileCount = getPartitionSize(row) % tileCount;
    boolean isInLargeTile = index < largeTileCount * (smallTileSize + 1);
    return 1
        + (isInLargeTile ? index / (smallTileSize + 1) : (index - largeTileCount) / smallTileSize);
  }

  private Vector selectNeighbors(int direction) {
    VectorBuilder results = new VectorBuilder(call.type(), rowCount);
    for (int row = 0; row < rowCount; row++) {
      long neighbor = LongMath.saturatedAdd(row, direction * getArgument(1).getLong(row));
      if (neighbor >= rows.getPartitionStart(row) && neighbor < rows.getPartitionEnd(row)) {
        results.appendFrom(getArgument(0), (int) neighbor);
      } else {
        results.appendFrom(getArgument(2), row);
      }
    }
    return results.build();
  }

  /** Returns the first argument at the row that {@code locator} gives, if that is in the frame. */
  private Vector selectInFrames(IntToLongFunction locator) {
    int[] selectedRows = new int[rowCount];
    for (int row = 0; row < rowCount; row++) {
      long selected = locator.applyAsLong(row);
      boolean isInFrame =
          selected >= rows.getFrameStart(row, call.frame())
              && selected < rows.getFrameEnd(row, call.frame());
      selectedRows[row] = isInFrame ? (int) selected : NO_ROW;
    }
    return getArgument(0).selectOrNull(selectedRows, rowCount);
  }

  private int getPartitionSize(int row) {
    return rows.getPartitionEnd(row) - rows.getPartitionStart(row);
  }

  private Vector getArgument(int index) {
    return rows.getBatch().getColumn(call.arguments().get(index));
  }
}
