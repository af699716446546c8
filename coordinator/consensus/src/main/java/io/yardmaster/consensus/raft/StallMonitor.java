package io.yardmaster.consensus.raft;

import com.google.common.base.Ticker;
import com.google.common.collect.Comparators;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long this process is kept from running, by how late one sleeping thread wakes up.
 * Thread-safe.
 */
final class StallMonitor {
  private static final Duration WINDOW = Duration.ofSeconds(20);

  /** Fewer stalls than this are incidents, such as a suspended VM, and predict no further ones. */
  private static final int MIN_STALL_COUNT = 5;

  private record Stall(long endNanos, Duration duration) {}

  private final Ticker ticker;
  private final Deque<Stall> stalls = new ArrayDeque<>();
  private OptionalLong wakeUpDueNanos = OptionalLong.empty();

  /** Null until it is computed for the present {@link #stalls}. Each read barrier needs it. */
  private @Nullable Duration recurringStall;

  StallMonitor(Ticker ticker) {
    this.ticker = ticker;
  }

  synchronized void recordSleep(Duration duration) {
    wakeUpDueNanos = OptionalLong.of(ticker.read() + duration.toNanos());
  }

  synchronized void recordWakeUp() {
    long nowNanos = ticker.read();
    stalls.add(new Stall(nowNanos, getCurrentStall()));
    wakeUpDueNanos = OptionalLong.empty();
    while (nowNanos - stalls.element().endNanos() > WINDOW.toNanos()) {
      stalls.remove();
    }
    recurringStall = null;
  }

  /**
   * Returns the longest stall that ended within {@code period}. That includes one from which the
   * caller has resumed before the sleeping thread.
   */
  synchronized Duration getLongestStall(Duration period) {
    long nowNanos = ticker.read();
    return stalls.reversed().stream()
        .takeWhile(stall -> nowNanos - stall.endNanos() < period.toNanos())
        .map(Stall::duration)
        .reduce(getCurrentStall(), Comparators::max);
  }

  /** Returns the longest duration that several recent stalls have reached. */
  synchronized Duration getRecurringStall() {
    if (recurringStall == null) {
      recurringStall = computeRecurringStall();
    }
    return recurringStall;
  }

  private Duration computeRecurringStall() {
    List<Duration> longest =
        stalls.stream()
            .map(Stall::duration)
            .collect(Comparators.greatest(MIN_STALL_COUNT, Comparator.naturalOrder()));
    return longest.size() < MIN_STALL_COUNT ? Duration.ZERO : longest.getLast();
  }

  private Duration getCurrentStall() {
    long nowNanos = ticker.read();
    return Duration.ofNanos(Math.max(0, nowNanos - wakeUpDueNanos.orElse(nowNanos)));
  }
}
