package io.yardmaster.query.lookup;

import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.math.IntMath;
import java.util.Map;

/**
 * The sizes that the small inputs of look-ups have had, by their shape without literals. After
 * consecutive failures, ever more runs skip the attempt. One large customer among small ones makes
 * no run skip it. Thread-safe.
 */
public final class LookUpHistory {
  private static final int MAX_SHAPE_COUNT = 10_000;
  private static final int SKIP_COUNT_GROWTH = 4;

  /** Other literals or data may make the input small again. */
  private static final int MAX_SKIP_COUNT = 64;

  private static final int MAX_FEW_ROWS_SCORE = 4;

  private record Failures(int consecutiveCount, int remainingSkipCount) {}

  private final Map<Long, Failures> failuresByShape =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_SHAPE_COUNT)
          .<Long, Failures>build()
          .asMap();

  /** Rises with each run that has few rows, and falls with each other one. Only positive scores. */
  private final Map<Long, Integer> fewRowsScoresByShape =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .maximumSize(MAX_SHAPE_COUNT)
          .<Long, Integer>build()
          .asMap();

  boolean expectsFewRows(long shape) {
    return fewRowsScoresByShape.containsKey(shape);
  }

  void recordSize(long shape, boolean hasFewRows) {
    if (!hasFewRows) {
      fewRowsScoresByShape.computeIfPresent(shape, (_, score) -> score == 1 ? null : score - 1);
    } else if (fewRowsScoresByShape.getOrDefault(shape, 0) < MAX_FEW_ROWS_SCORE) {
      fewRowsScoresByShape.merge(shape, 1, Integer::sum);
    }
  }

  /** Returns whether this run tries the input, and otherwise counts it as skipped. */
  boolean tryBeginAttempt(long shape) {
    Failures failures = failuresByShape.get(shape);
    if (failures == null || failures.remainingSkipCount() == 0) {
      return true;
    }
    failuresByShape.replace(
        shape,
        failures,
        new Failures(failures.consecutiveCount(), failures.remainingSkipCount() - 1));
    return false;
  }

  void recordSuccess(long shape) {
    if (failuresByShape.containsKey(shape)) {
      failuresByShape.remove(shape);
    }
  }

  void recordFailure(long shape) {
    failuresByShape.merge(
        shape,
        new Failures(1, 0),
        (known, _) ->
            new Failures(
                IntMath.saturatedAdd(known.consecutiveCount(), 1),
                Math.min(
                    MAX_SKIP_COUNT,
                    IntMath.saturatedPow(SKIP_COUNT_GROWTH, known.consecutiveCount()))));
  }
}
