package io.yardmaster.benchmark.production.query;

/**
 * One row of an answer, or the totals of one group of a model.
 *
 * @param group the values of the query's {@link Dimension}s, packed into one number
 * @param statistic 100 times a distinct count or percentile, or 0 if the query has none
 */
public record ResultRow(long group, long count, long weightGrams, long auditCode, long statistic) {
  /** Adds the count and sums of {@code other}. */
  ResultRow plus(ResultRow other) {
    return new ResultRow(
        group,
        count + other.count,
        weightGrams + other.weightGrams,
        auditCode + other.auditCode,
        statistic);
  }
}
