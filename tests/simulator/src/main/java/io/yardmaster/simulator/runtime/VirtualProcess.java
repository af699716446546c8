package io.yardmaster.simulator.runtime;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.EventLoop;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;

/** One life of a process. Its tasks wait while it is paused, and never run once it is killed. */
public final class VirtualProcess {
  private static final long START_TIME_MILLIS =
      Instant.parse("2030-01-01T00:00:00Z").toEpochMilli();
  private static final long MAX_CLOCK_SKEW_MILLIS = 30_000;
  private static final double THREAD_STALL_PROBABILITY = 0.02;

  private final Scheduler scheduler;
  private final long nanoTimeOffset;
  private final long clockSkewMillis;
  private final Queue<Runnable> heldTasks = new ArrayDeque<>();
  private boolean alive = true;
  private boolean paused;

  public VirtualProcess(Scheduler scheduler) {
    this.scheduler = scheduler;
    nanoTimeOffset = scheduler.getRandom().nextLong() / 2;
    clockSkewMillis = scheduler.getRandom().nextLong(-MAX_CLOCK_SKEW_MILLIS, MAX_CLOCK_SKEW_MILLIS);
  }

  public boolean isAlive() {
    return alive;
  }

  public boolean isRunning() {
    return alive && !paused;
  }

  public void kill() {
    alive = false;
    heldTasks.clear();
  }

  public void pause() {
    paused = true;
  }

  public void resume() {
    paused = false;
    while (!heldTasks.isEmpty()) {
      heldTasks.remove().run();
    }
  }

  /** Runs {@code task} now, or when the process resumes. */
  public void runTask(Runnable task) {
    if (isRunning()) {
      task.run();
    } else if (alive) {
      heldTasks.add(task);
    }
  }

  @CanIgnoreReturnValue
  public EventLoop.Cancellable scheduleTask(Duration delay, Runnable task) {
    return scheduler.schedule(delay, () -> runTask(task));
  }

  /**
   * Returns a new thread. It stalls at random, so the threads of a process interleave in many ways.
   */
  public EventLoop createEventLoop() {
    return new VirtualEventLoop();
  }

  private final class VirtualEventLoop implements EventLoop {
    private long stallEndNanos;

    @Override
    public void execute(Runnable task) {
      long nowNanos = scheduler.nanoTime();
      if (stallEndNanos < nowNanos && scheduler.drawBoolean(THREAD_STALL_PROBABILITY)) {
        stallEndNanos = nowNanos + scheduler.drawDuration(0.05, 50).toNanos();
      }
      scheduleTask(Duration.ofNanos(stallEndNanos - nowNanos), task);
    }

    @Override
    public Cancellable schedule(Duration delay, Runnable task) {
      // A timer that came due during a pause or a stall can still be cancelled.
      AtomicBoolean cancelled = new AtomicBoolean();
      Runnable uncancelledTask =
          () -> {
            if (!cancelled.get()) {
              task.run();
            }
          };
      Cancellable timer = scheduler.schedule(delay, () -> execute(uncancelledTask));
      return () -> {
        cancelled.set(true);
        timer.cancel();
      };
    }

    @Override
    public long nanoTime() {
      return scheduler.nanoTime() + nanoTimeOffset;
    }

    @Override
    public long currentTimeMillis() {
      return START_TIME_MILLIS
          + clockSkewMillis
          + TimeUnit.NANOSECONDS.toMillis(scheduler.nanoTime());
    }
  }
}
