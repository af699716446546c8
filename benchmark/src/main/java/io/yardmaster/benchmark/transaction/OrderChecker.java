package io.yardmaster.benchmark.transaction;

import io.yardmaster.testing.history.CheckResult;
import io.yardmaster.testing.history.Violation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Decides whether an answer to one of {@link OrderTables#QUERIES} is possible. Thread-safe. */
final class OrderChecker {
  private static final int MAX_VIOLATION_COUNT = 100;

  private final long[] sentCounts;

  /** The orders that a writer or a query has found visible. */
  private final long[] visibleCounts;

  private final List<Violation> violations = new ArrayList<>();
  private long verifiedCount;

  OrderChecker(int writerCount) {
    sentCounts = new long[writerCount];
    visibleCounts = new long[writerCount];
  }

  /** Returns the id of the writer's next order. */
  synchronized long beginOrder(int writer) {
    return ++sentCounts[writer];
  }

  synchronized void recordVisibleOrder(int writer, long id) {
    visibleCounts[writer] = Math.max(visibleCounts[writer], id);
  }

  /** Returns, for each writer, the orders that a query which starts now must see. */
  synchronized long[] getVisibleCounts() {
    return visibleCounts.clone();
  }

  /** {@code minCounts} were the {@link #getVisibleCounts} before the query was sent. */
  synchronized void checkAnswer(
      String sql, long[] minCounts, Map<Integer, List<Double>> countsByWriter) {
    for (int writer = 0; writer < sentCounts.length; writer++) {
      List<Double> counts = countsByWriter.getOrDefault(writer, List.of(0.0));
      Optional<Violation.Kind> kind = classifyCounts(counts, minCounts[writer], sentCounts[writer]);
      if (kind.isPresent()) {
        recordViolation(
            kind.get(),
            "writer=%d has counts=%s, expected equal ones from %d to %d, in: %s"
                .formatted(writer, counts, minCounts[writer], sentCounts[writer], sql));
        return;
      }
      recordVisibleOrder(writer, counts.getFirst().longValue());
    }
    verifiedCount++;
  }

  synchronized void recordViolation(Violation.Kind kind, String description) {
    if (violations.size() < MAX_VIOLATION_COUNT) {
      violations.add(new Violation(kind, description));
    }
  }

  synchronized CheckResult getResult() {
    return new CheckResult(verifiedCount, 0, List.copyOf(violations));
  }

  private static Optional<Violation.Kind> classifyCounts(
      List<Double> counts, long minCount, long maxCount) {
    if (counts.stream().anyMatch(count -> count > maxCount)) {
      return Optional.of(Violation.Kind.DUPLICATED);
    }
    long firstCount = counts.getFirst().longValue();
    if (counts.stream().anyMatch(count -> count != firstCount)) {
      return Optional.of(Violation.Kind.PARTIAL);
    }
    return firstCount < minCount ? Optional.of(Violation.Kind.STALE) : Optional.empty();
  }
}
