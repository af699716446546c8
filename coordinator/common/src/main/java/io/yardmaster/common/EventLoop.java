package io.yardmaster.common;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.time.Duration;
import java.util.concurrent.Executor;

/**
 * Runs tasks one at a time, and is the only clock of the code that runs on it. State confined to a
 * loop needs no lock, and runs unchanged on the simulator's virtual clock.
 *
 * <p>All methods are thread-safe. Tasks from one thread run in submission order.
 */
public interface EventLoop extends Executor {
  /** A scheduled task. Cancelling one that has run has no effect. */
  interface Cancellable {
    void cancel();
  }

  @CanIgnoreReturnValue
  Cancellable schedule(Duration delay, Runnable task);

  /**
   * Throws {@link IllegalStateException} unless a task of this loop calls it. Classes that are
   * confined to a loop call it where they are entered. A virtual loop has no thread to check.
   */
  default void checkThread() {}

  /** Returns monotonic time, for timeouts. */
  long nanoTime();

  /** Returns wall-clock time, which can be skewed. No safety rule may depend on it. */
  long currentTimeMillis();
}
