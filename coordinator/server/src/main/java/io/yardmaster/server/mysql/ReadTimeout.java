package io.yardmaster.server.mysql;

import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The timeout of one connection's blocking reads. Thread-safe.
 *
 * <p>A timed wait of a virtual thread wakes the JDK's timer thread twice. Here one timer outlives
 * many reads: when it fires before the current deadline, it is scheduled again.
 */
final class ReadTimeout implements AutoCloseable {
  private final ScheduledExecutorService scheduler;
  private final Runnable expiryAction;
  private @Nullable Future<?> timer;
  private long timerDeadlineNanos;
  private long readDeadlineNanos;
  private boolean reading;
  private boolean closed;

  ReadTimeout(ScheduledExecutorService scheduler, Runnable expiryAction) {
    this.scheduler = scheduler;
    this.expiryAction = expiryAction;
  }

  /** Runs {@code expiryAction} at {@code deadlineNanos}, unless {@link #endRead} comes first. */
  synchronized void beginRead(long deadlineNanos) {
    reading = true;
    readDeadlineNanos = deadlineNanos;
    if (!closed && (timer == null || deadlineNanos - timerDeadlineNanos < 0)) {
      scheduleTimer();
    }
  }

  synchronized void endRead() {
    reading = false;
  }

  /** Cancels the timer, which would otherwise retain the connection until it fires. */
  @Override
  public synchronized void close() {
    closed = true;
    cancelTimer();
  }

  private synchronized void checkDeadline() {
    if (closed || !reading) {
      cancelTimer();
    } else if (readDeadlineNanos - System.nanoTime() > 0) {
      scheduleTimer();
    } else {
      expiryAction.run();
    }
  }

  private void scheduleTimer() {
    cancelTimer();
    timerDeadlineNanos = readDeadlineNanos;
    timer =
        scheduler.schedule(
            this::checkDeadline, timerDeadlineNanos - System.nanoTime(), TimeUnit.NANOSECONDS);
  }

  private void cancelTimer() {
    if (timer != null) {
      timer.cancel(false);
      timer = null;
    }
  }
}
