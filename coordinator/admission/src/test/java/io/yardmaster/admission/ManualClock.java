package io.yardmaster.admission;

import io.yardmaster.common.EventLoop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** A clock for one thread, which moves only when a test says so. */
final class ManualClock implements EventLoop {
  private final TreeMap<Long, List<Runnable>> tasksByDueNanos = new TreeMap<>();
  private long nowNanos;

  void advanceTime(Duration duration) {
    long endNanos = nowNanos + duration.toNanos();
    while (tasksByDueNanos.floorKey(endNanos) != null) {
      nowNanos = tasksByDueNanos.firstKey();
      List.copyOf(tasksByDueNanos.pollFirstEntry().getValue()).forEach(Runnable::run);
    }
    nowNanos = endNanos;
  }

  @Override
  public Cancellable schedule(Duration delay, Runnable task) {
    List<Runnable> tasks =
        tasksByDueNanos.computeIfAbsent(nowNanos + delay.toNanos(), _ -> new ArrayList<>());
    tasks.add(task);
    return () -> tasks.remove(task);
  }

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long currentTimeMillis() {
    return TimeUnit.NANOSECONDS.toMillis(nowNanos);
  }
}
