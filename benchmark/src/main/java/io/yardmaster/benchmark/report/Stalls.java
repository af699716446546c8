package io.yardmaster.benchmark.report;

import io.yardmaster.benchmark.driver.RequestLog.Timing;
import java.util.Comparator;
import java.util.List;

/** Finds intervals in which loads were waiting and none of them became visible. */
final class Stalls {
  private Stalls() {}

  /** A stall that has not ended counts until {@code endNanos}. */
  static double findLongestStallMillis(List<Timing> loads, long endNanos) {
    List<Timing> byCompletion =
        loads.stream().sorted(Comparator.comparingLong(Timing::completedNanos)).toList();
    long longestNanos = 0;
    long oldestWaitingNanos = Long.MAX_VALUE;
    for (int index = byCompletion.size() - 1; index >= 0; index--) {
      Timing load = byCompletion.get(index);
      oldestWaitingNanos = Math.min(oldestWaitingNanos, load.scheduledNanos());
      long stallStartNanos =
          index == 0
              ? oldestWaitingNanos
              : Math.max(oldestWaitingNanos, byCompletion.get(index - 1).completedNanos());
      longestNanos =
          Math.max(
              longestNanos,
              (load.succeeded() ? load.completedNanos() : endNanos) - stallStartNanos);
    }
    return longestNanos / 1e6;
  }
}
