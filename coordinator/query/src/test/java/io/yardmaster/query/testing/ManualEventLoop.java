package io.yardmaster.query.testing;

import io.yardmaster.common.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.Queue;
import java.util.concurrent.PriorityBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/** A clock that only moves, and runs its timers, when a test says so. */
public final class ManualEventLoop implements EventLoop {
  private record Timer(long dueNanos, long sequence, Runnable task) {}

  private final Queue<Timer> timers =
      new PriorityBlockingQueue<>(
          16, Comparator.comparingLong(Timer::dueNanos).thenComparingLong(Timer::sequence));
  private final AtomicLong nowNanos = new AtomicLong();
  private final AtomicLong timerCount = new AtomicLong();

  /** Advances to the next timer and runs it, if there is one. */
  public void runNextTimer() {
    Timer timer = timers.poll();
    if (timer != null) {
      nowNanos.accumulateAndGet(timer.dueNanos(), Math::max);
      timer.task().run();
    }
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    Timer timer = new Timer(nanoTime() + delay.toNanos(), timerCount.incrementAndGet(), task);
    timers.add(timer);
    return () -> timers.remove(timer);
  }

  @Override
  public long nanoTime() {
    return nowNanos.get();
  }

  @Override
  public long currentTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nanoTime());
  }
}
