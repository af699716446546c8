package io.yardmaster.benchmark.report;

import io.yardmaster.benchmark.driver.RequestLog.Timing;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;

/** Finds intervals in which loads were waiting and none of them became visible. */
final class Stalls {
  private record Stall(long startNanos, long endNanos) {
    double millis() {
      return (endNanos - startNanos) / 1e6;
    }
  }

  private Stalls() {}

  /** A stall that has not ended counts until {@code endNanos}. */
  static double findLongestStallMillis(List<Timing> loads, long endNanos) {
    return listStalls(loads, endNanos).stream().mapToDouble(Stall::millis).reduce(0, Math::max);
  }

  /**
   * Returns, by index of each interval from {@code startNanos}, its longest stall in ms. A stall
   * counts whole in each interval that it overlaps.
   */
  static Map<Long, Double> findLongestStallsByInterval(
      List<Timing> loads, long startNanos, long endNanos, long intervalNanos) {
    Map<Long, Double> millisByIndex = new HashMap<>();
    for (Stall stall : listStalls(loads, endNanos)) {
      LongStream.rangeClosed(
              Math.floorDiv(stall.startNanos() - startNanos, intervalNanos),
              Math.floorDiv(stall.endNanos() - 1 - startNanos, intervalNanos))
          .forEach(index -> millisByIndex.merge(index, stall.millis(), Math::max));
    }
    return millisByIndex;
  }

  /** Returns the stall that each load's visibility has ended. */
  private static List<Stall> listStalls(List<Timing> loads, long endNanos) {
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
        stalls.add(new Stall(stallStartNanos, stallEndNanos));
      }
    }
    return stalls;
  }
}
