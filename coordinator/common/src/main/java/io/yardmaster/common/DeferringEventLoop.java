package io.yardmaster.common;

import java.time.Duration;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * Passes timers to another loop in batches, because nearly all timers of requests are cancelled
 * within a millisecond, and arming one can wake the loop's thread. Timers still run on time.
 * Thread-safe.
 */
public final class DeferringEventLoop implements EventLoop {
  private static final Duration DEFERRAL = Duration.ofMillis(10);

  private final EventLoop delegate;
  private final Queue<DeferredTimer> deferredTimers = new ConcurrentLinkedQueue<>();
  private final AtomicBoolean armingScheduled = new AtomicBoolean();

  private final class DeferredTimer implements Cancellable {
    private final long dueNanos;
    private final Runnable task;
    private Cancellable armedTimer = () -> {};
    private boolean cancelled;

    DeferredTimer(long dueNanos, Runnable task) {
      this.dueNanos = dueNanos;
      this.task = task;
    }

    synchronized void arm() {
      if (!cancelled) {
        armedTimer = delegate.schedule(Duration.ofNanos(Math.max(0, dueNanos - nanoTime())), task);
      }
    }

    @Override
    public synchronized void cancel() {
      cancelled = true;
      armedTimer.cancel();
    }
  }

  public DeferringEventLoop(EventLoop delegate) {
    this.delegate = delegate;
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    if (delay.compareTo(DEFERRAL) < 0) {
      return delegate.schedule(delay, task);
    }
    DeferredTimer timer = new DeferredTimer(nanoTime() + delay.toNanos(), task);
    deferredTimers.add(timer);
    if (!armingScheduled.getAndSet(true)) {
      delegate.schedule(DEFERRAL, this::armTimers);
    }
    return timer;
  }

  @Override
  public void execute(Runnable task) {
    delegate.execute(task);
  }

  @Override
  public void checkThread() {
    delegate.checkThread();
  }

  @Override
  public long nanoTime() {
    return delegate.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return delegate.currentTimeMillis();
  }

  private void armTimers() {
    armingScheduled.set(false);
    for (DeferredTimer timer = deferredTimers.poll();
        timer != null;
        timer = deferredTimers.poll()) {
      timer.arm();
    }
  }
}
