package io.yardmaster.query.execution;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.YardmasterException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.locks.LockSupport;
import org.jspecify.annotations.Nullable;

/**
 * The timeout and cancellation of one query. Only {@link #cancel} may be called by other threads.
 */
final class QueryControl {
  /** Virtual threads are not preempted, so a long computation yields its carrier this often. */
  private static final long TIME_SLICE_NANOS = Duration.ofMillis(2).toNanos();

  /** Keeps the deadline arithmetic far from overflow. */
  private static final Duration MAX_TIMEOUT = Duration.ofDays(365);

  private final EventLoop clock;
  private final Duration timeout;
  private final long deadlineNanos;
  private long sliceStartNanos;
  private volatile boolean cancelled;
  private volatile @Nullable Thread waitingThread;

  QueryControl(EventLoop clock, Duration timeout) {
    this.clock = clock;
    this.timeout = Comparators.min(timeout, MAX_TIMEOUT);
    this.sliceStartNanos = clock.nanoTime();
    this.deadlineNanos = sliceStartNanos + this.timeout.toNanos();
  }

  long getDeadlineNanos() {
    return deadlineNanos;
  }

  void cancel() {
    cancelled = true;
    LockSupport.unpark(waitingThread);
  }

  /** Throws {@code CANCELLED} or {@code TIMEOUT} if the query must stop. */
  @SuppressWarnings("ThreadPriorityCheck") // A virtual thread does give up its carrier.
  void checkRunning() {
    long nowNanos = clock.nanoTime();
    throwIfStopped(nowNanos);
    if (nowNanos - sliceStartNanos > TIME_SLICE_NANOS) {
      Thread.yield();
      sliceStartNanos = clock.nanoTime();
    }
  }

  /** Blocks until {@code future} is complete or the query must stop. It never alters the future. */
  @CanIgnoreReturnValue
  <T> T awaitResult(CompletableFuture<T> future) {
    if (!future.isDone()) {
      Thread thread = Thread.currentThread();
      waitingThread = thread;
      var _ = future.whenComplete((_, _) -> LockSupport.unpark(thread));
      // A timed park of a virtual thread would wake the JDK's timer thread.
      EventLoop.Cancellable deadlineTimer =
          clock.schedule(
              Duration.ofNanos(deadlineNanos - clock.nanoTime()), () -> LockSupport.unpark(thread));
      try {
        while (!future.isDone()) {
          throwIfStopped(clock.nanoTime());
          LockSupport.park(future);
        }
      } finally {
        deadlineTimer.cancel();
      }
      waitingThread = null;
      sliceStartNanos = clock.nanoTime();
    }
    if (future.isCompletedExceptionally()) {
      throwIfStopped(clock.nanoTime());
      throw YardmasterException.from(future.exceptionNow());
    }
    return future.resultNow();
  }

  void sleep(Duration duration) {
    CompletableFuture<Duration> timer = new CompletableFuture<>();
    clock.schedule(duration, () -> timer.complete(duration));
    awaitResult(timer);
  }

  private void throwIfStopped(long nowNanos) {
    if (cancelled || Thread.currentThread().isInterrupted()) {
      throw new YardmasterException(ErrorCode.CANCELLED, "Query execution was interrupted");
    }
    if (nowNanos - deadlineNanos >= 0) {
      throw new YardmasterException(
          ErrorCode.TIMEOUT, "The query exceeded its timeout=%dms".formatted(timeout.toMillis()));
    }
  }
}
