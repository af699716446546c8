package io.yardmaster.ingest;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.EventLoop;
import java.time.Duration;
import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;

/** An event loop on a virtual clock, which the test thread runs. */
public final class VirtualLoop implements EventLoop {
  private record Task(long dueNanos, long number, AtomicReference<Runnable> action) {}

  private final PriorityQueue<Task> tasks =
      new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos).thenComparingLong(Task::number));
  private long nowNanos;
  private long taskCount;

  @Override
  public void execute(Runnable task) {
    schedule(Duration.ZERO, task);
  }

  @Override
  @CanIgnoreReturnValue
  public EventLoop.Cancellable schedule(Duration delay, Runnable action) {
    Task task = new Task(nowNanos + delay.toNanos(), taskCount++, new AtomicReference<>(action));
    tasks.add(task);
    return () -> task.action().set(() -> {});
  }

  @Override
  public long nanoTime() {
    return nowNanos;
  }

  @Override
  public long currentTimeMillis() {
    return nowNanos / 1_000_000;
  }

  <T> CompletableFuture<T> supplyLater(long delayMillis, Supplier<T> supplier) {
    return CompletableFuture.supplyAsync(
        supplier, task -> schedule(Duration.ofMillis(delayMillis), task));
  }

  void advanceMillis(long millis) {
    long endNanos = nowNanos + millis * 1_000_000;
    while (!tasks.isEmpty() && tasks.peek().dueNanos() <= endNanos) {
      Task task = tasks.remove();
      nowNanos = task.dueNanos();
      task.action().get().run();
    }
    nowNanos = endNanos;
  }
}
