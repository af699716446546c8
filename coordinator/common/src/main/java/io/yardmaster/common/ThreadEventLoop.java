package io.yardmaster.common;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** An {@link EventLoop} on one daemon thread and the system clock. */
public final class ThreadEventLoop implements EventLoop, AutoCloseable {
  private static final Logger logger = LoggerFactory.getLogger(ThreadEventLoop.class);
  private static final long CLOSE_TIMEOUT_SECONDS = 5;

  private final ScheduledExecutorService executor;
  private final Predicate<Thread> isLoopThread;
  private final Runnable stopThread;

  /** Held during each task, so that {@link #close} can wait for it. */
  private final Lock taskLock = new ReentrantLock();

  private volatile boolean closed;

  /** Starts a thread of its own. */
  public ThreadEventLoop(String threadName) {
    AtomicReference<Thread> thread = new AtomicReference<>();
    ScheduledThreadPoolExecutor pool =
        new ScheduledThreadPoolExecutor(
            1,
            task ->
                thread.updateAndGet(
                    _ -> Thread.ofPlatform().name(threadName).daemon().unstarted(task)));
    pool.setRemoveOnCancelPolicy(true);
    executor = pool;
    isLoopThread = caller -> caller.equals(thread.get());
    stopThread = pool::shutdownNow;
  }

  /** Shares the only thread of {@code executor}, which {@link #close} leaves running. */
  public ThreadEventLoop(ScheduledExecutorService executor, Predicate<Thread> isLoopThread) {
    this.executor = executor;
    this.isLoopThread = isLoopThread;
    stopThread = () -> {};
  }

  @Override
  public void execute(Runnable task) {
    try {
      executor.execute(() -> runTask(task));
    } catch (RejectedExecutionException _) {
      // A closed loop discards its tasks.
    }
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    try {
      ScheduledFuture<?> future =
          executor.schedule(
              () -> runTask(task), TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
      return () -> cancelTimer(future);
    } catch (RejectedExecutionException _) {
      return () -> {};
    }
  }

  @Override
  public void checkThread() {
    Thread caller = Thread.currentThread();
    checkState(isLoopThread.test(caller), "Called on thread=%s, expected the event loop", caller);
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public long currentTimeMillis() {
    return System.currentTimeMillis();
  }

  /** Discards queued and later tasks, and waits for the running one. */
  @Override
  public void close() {
    closed = true;
    stopThread.run();
    if (Uninterruptibles.tryLockUninterruptibly(
        taskLock, CLOSE_TIMEOUT_SECONDS, TimeUnit.SECONDS)) {
      taskLock.unlock();
    }
  }

  private void cancelTimer(ScheduledFuture<?> timer) {
    if (!closed) {
      timer.cancel(false);
    }
  }

  private void runTask(Runnable task) {
    taskLock.lock();
    try {
      if (!closed) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      // The executor would store the failure in a future that nobody reads.
      logger.error("Event loop task failed", e);
    } finally {
      taskLock.unlock();
    }
  }
}
