package io.yardmaster.consensus.raft;

import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;

/** How long this process has recently been kept from running. Not thread-safe. */
final class StallHistory {
  private static final Duration WINDOW = Duration.ofSeconds(20);

  /** Fewer stalls than this are incidents, such as a suspended VM, and predict no further ones. */
  private static final int MIN_STALL_COUNT = 5;

  private final Queue<Stall> stalls = new ArrayDeque<>();

  private record Stall(long endNanos, Duration duration) {}

  void recordStall(long nowNanos, Duration duration) {
    stalls.add(new Stall(nowNanos, duration));
    while (nowNanos - stalls.element().endNanos() > WINDOW.toNanos()) {
      stalls.remove();
    }
  }

  /** Returns the longest duration that several recent stalls have reached. */
  Duration getRecurringStall() {
    List<Duration> longest =
        stalls.stream()
            .map(Stall::duration)
            .collect(Comparators.greatest(MIN_STALL_COUNT, Comparator.naturalOrder()));
    return longest.size() < MIN_STALL_COUNT ? Duration.ZERO : longest.getLast();
  }
}
