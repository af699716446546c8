package io.yardmaster.master;

import io.yardmaster.common.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.TreeSet;
import java.util.concurrent.TimeUnit;

/** An event loop on the test's thread, with a virtual clock. */
final class ManualEventLoop implements EventLoop {
  private record Timer(long dueMillis, long sequenceNumber, Runnable task) {}

  private final TreeSet<Timer> timers =
      new TreeSet<>(
          Comparator.comparingLong(Timer::dueMillis).thenComparingLong(Timer::sequenceNumber));
  private long nowMillis;
  private long wallClockOffsetMillis;
  private long nextSequenceNumber;

  /** Runs the tasks that are due within {@code duration}. */
  void runFor(Duration duration) {
    long endMillis = nowMillis + duration.toMillis();
    while (!timers.isEmpty() && timers.first().dueMillis() <= endMillis) {
      Timer timer = timers.removeFirst();
      nowMillis = timer.dueMillis();
      timer.task().run();
    }
    nowMillis = endMillis;
  }

  /** Adds {@code offset} to {@link #currentTimeMillis} only. */
  void shiftWallClock(Duration offset) {
    wallClockOffsetMillis += offset.toMillis();
  }

  long countTimersAfter(Duration delay) {
    return timers.stream()
        .filter(timer -> timer.dueMillis() > nowMillis + delay.toMillis())
        .count();
  }

  @Override
  public void execute(Runnable task) {
    var _ = schedule(Duration.ZERO, task);
  }

  @Override
  public EventLoop.Cancellable schedule(Duration delay, Runnable task) {
    Timer timer = new Timer(nowMillis + delay.toMillis(), nextSequenceNumber++, task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  @Override
  public void checkThread() {}

  @Override
  public long nanoTime() {
    return TimeUnit.MILLISECONDS.toNanos(nowMillis);
  }

  @Override
  public long currentTimeMillis() {
    return nowMillis + wallClockOffsetMillis;
  }
}
