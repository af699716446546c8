package io.yardmaster.storagenode.runtime;

import java.io.IOError;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;

/**
 * A thread that repeats one step. It is never interrupted, since that would close the log's files.
 */
public final class BackgroundTask {
  /** One repetition. An exception ends the thread, and with it the process. */
  public interface Step {
    /** Returns the delay until the next repetition. */
    Duration run() throws IOException;
  }

  private final Step step;
  private final Thread thread;
  private final AtomicBoolean started = new AtomicBoolean();
  private volatile boolean requested;
  private volatile boolean stopped;

  BackgroundTask(String name, Step step, ThreadFactory threadFactory) {
    this.step = step;
    thread = threadFactory.newThread(this::repeatStep);
    thread.setName(name);
  }

  /** Starts the repetition, or ends the current delay. */
  public void runNow() {
    requested = true;
    if (started.compareAndSet(false, true)) {
      thread.start();
    }
    LockSupport.unpark(thread);
  }

  /** Returns once no step is running and none will. */
  void stop() throws InterruptedException {
    stopped = true;
    LockSupport.unpark(thread);
    thread.join();
  }

  private void repeatStep() {
    try {
      while (!stopped) {
        requested = false;
        long delayNanos = step.run().toNanos();
        long wakeNanos = System.nanoTime() + delayNanos;
        while (!stopped && !requested && wakeNanos - System.nanoTime() > 0) {
          LockSupport.parkNanos(wakeNanos - System.nanoTime());
        }
      }
    } catch (IOException e) {
      throw new IOError(e);
    }
  }
}
