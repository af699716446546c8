package io.yardmaster.benchmark.report;

import io.yardmaster.benchmark.driver.RequestLog.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Finds intervals in which loads were waiting and none of them became visible. */
final class Stalls {
  record Stall(long startNanos, double millis) {}

  private Stalls() {}

  /** A stall that has not ended counts until {@code endNanos}. */
  static double findLongestStallMillis(List<Timing> loads, long endNanos) {
    return listStalls(loads, endNanos).stream().mapToDouble(Stall::millis).reduce(0, Math::max);
  }

  /** Returns the stall that each load's visibility has ended. */
  static List<Stall> listStalls(List<Timing> loads, long endNanos) {
    List<Timing> byCompletion =
        loads.stream().sorted(Comparator.comparingLong(Timing::completedNanos)).toList();
    List<Stall> stalls = new ArrayList<>();
    long oldestWaitingNanos = Long.MAX_VALUE;
    for (int index = byCompletion.size() - 1; index >= 0; index--) {
      Timing load = byCompletion.get(index);
      oldestWaitingNanos = Math.min(oldestWaitingNanos, load.scheduledNanos());
      long stallStartNanos =
          index == 0
              ? oldestWaitingNanos
              : Math.max(oldestWaitingNanos, byCompletion.get(index - 1).completedNanos());
      long stallEndNanos = load.succeeded() ? load.completedNanos() : endNanos;
      if (stallEndNanos > stallStartNanos) {
        stalls.add(new Stall(stallStartNanos, (stallEndNanos - stallStartNanos) / 1e6));
      }
    }
    return stalls;
  }
}
