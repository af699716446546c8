package io.yardmaster.query.execution;

import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.ImmutableSet;
import com.google.common.math.IntMath;
import io.yardmaster.query.plan.PlanShape;
import io.yardmaster.query.plan.SizeFeedback;
import java.time.Duration;
import java.util.Map;

/**
 * What earlier runs have shown about costly plans, by their {@link PlanShape}. A plan that is short
 * and never starts again has no record. Thread-safe.
 */
final class PlanHistory {

  private static final int MAX_SHAPE_COUNT = 10_000;
  private static final long MIN_LONG_COMPUTE_NANOS = Duration.ofMillis(50).toNanos();

  /** The first two runs of a plan precede its cache entries, and so say little about later ones. */
  private static final int MIN_CONSECUTIVE_RUN_COUNT = 3;

  /**
   * Other literals or new cache entries may make the inputs small again, and a shuffle is not
   * cached. So after at most this many runs, one assumes small inputs again.
   */
  private static final int MAX_REUSE_COUNT = 16;

  /**
   * The latest runs of one plan.
   *
   * @param longRunCount how many consecutive runs computed for long
   * @param restartedRunCount how many consecutive runs that assumed small inputs started again
   * @param largeOperatorIndexes what the last of those found, as {@link SizeFeedback} numbers it
   * @param remainingReuseCount how many further runs start with {@code largeOperatorIndexes}
   */
  private record Runs(
      int longRunCount,
      int restartedRunCount,
      ImmutableSet<Integer> largeOperatorIndexes,
      int remainingReuseCount) {
    static final Runs NONE = new Runs(0, 0, ImmutableSet.of(), 0);
  }

  /** What a new run of the plan with this {@code shape} assumes. */
  record Expectation(
      long shape, boolean isLongComputation, ImmutableSet<Integer> largeOperatorIndexes) {}

  private final Map<Long, Runs> runsByShape =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_SHAPE_COUNT)
          .<Long, Runs>build()
          .asMap();

  Expectation getExpectation(long shape) {
    Runs runs = runsByShape.getOrDefault(shape, Runs.NONE);
    return new Expectation(
        shape,
        runs.longRunCount() >= MIN_CONSECUTIVE_RUN_COUNT,
        runs.remainingReuseCount() > 0 ? runs.largeOperatorIndexes() : ImmutableSet.of());
  }

  /** Records a run that has computed the start of its result with {@code largeOperatorIndexes}. */
  void recordRun(
      Expectation expected, long computeNanos, ImmutableSet<Integer> largeOperatorIndexes) {
    boolean isLong = computeNanos >= MIN_LONG_COMPUTE_NANOS;
    if (!isLong && largeOperatorIndexes.isEmpty()) {
      if (runsByShape.containsKey(expected.shape())) {
        runsByShape.remove(expected.shape());
      }
      return;
    }
    runsByShape.compute(
        expected.shape(),
        (_, known) -> {
          Runs runs = requireNonNullElse(known, Runs.NONE);
          int longRunCount =
              isLong ? Math.min(runs.longRunCount() + 1, MIN_CONSECUTIVE_RUN_COUNT) : 0;
          if (!expected.largeOperatorIndexes().isEmpty()) {
            return new Runs(
                longRunCount,
                runs.restartedRunCount(),
                largeOperatorIndexes,
                runs.remainingReuseCount() - 1);
          }
          int restartedRunCount =
              largeOperatorIndexes.isEmpty()
                  ? 0
                  : IntMath.saturatedAdd(runs.restartedRunCount(), 1);
          return new Runs(
              longRunCount,
              restartedRunCount,
              largeOperatorIndexes,
              computeReuseCount(restartedRunCount));
        });
  }

  private static int computeReuseCount(int restartedRunCount) {
    return restartedRunCount < MIN_CONSECUTIVE_RUN_COUNT
        ? 0
        : Math.min(
            MAX_REUSE_COUNT,
            IntMath.saturatedPow(4, restartedRunCount - MIN_CONSECUTIVE_RUN_COUNT + 1));
  }
}
