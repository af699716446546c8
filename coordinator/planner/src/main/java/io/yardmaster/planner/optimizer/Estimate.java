package io.yardmaster.planner.optimizer;

/**
 * An estimate of an operator's output. The only statistic is each table's row count, so an equality
 * join is taken to follow a foreign key from the larger table to the smaller.
 *
 * @param unfilteredRowCount the rows that there would be without any filter
 */
record Estimate(double rowCount, double unfilteredRowCount) {
  /** Keeps the product of many tables finite. */
  private static final double MAX_ROW_COUNT = 1e30;

  Estimate {
    rowCount = Math.clamp(rowCount, 1, MAX_ROW_COUNT);
    unfilteredRowCount = Math.clamp(unfilteredRowCount, rowCount, MAX_ROW_COUNT);
  }

  static Estimate ofRows(double rowCount) {
    return new Estimate(rowCount, rowCount);
  }

  Estimate filter(double selectivity) {
    return new Estimate(rowCount * selectivity, unfilteredRowCount);
  }

  /** Returns the inner join on a key with {@code distinctKeyCount} values; 1 for a cross join. */
  Estimate join(Estimate other, double distinctKeyCount) {
    return new Estimate(
        rowCount * other.rowCount / distinctKeyCount,
        unfilteredRowCount * other.unfilteredRowCount / distinctKeyCount);
  }
}
