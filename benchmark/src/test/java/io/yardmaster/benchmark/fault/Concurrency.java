package io.yardmaster.benchmark.fault;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import java.util.stream.Gatherers;
import java.util.stream.IntStream;

/** Runs the clients of a test. */
final class Concurrency {
  private Concurrency() {}

  static <T> CompletableFuture<T> startTask(Supplier<T> task) {
    return CompletableFuture.supplyAsync(task, Thread::startVirtualThread);
  }

  /** Runs {@code task} for each index below {@code count} at once, and returns the results. */
  static <T> List<T> runTasks(int count, IntFunction<T> task) {
    return IntStream.range(0, count)
        .boxed()
        .gather(Gatherers.mapConcurrent(count, task::apply))
        .toList();
  }
}
