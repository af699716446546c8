package io.yardmaster.resultcache.delta;

import io.yardmaster.common.EventLoop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs the asynchronous tasks of each partition one at a time, so that a task finds what the
 * earlier ones have stored and does not repeat their work. Confined to the event loop.
 */
final class PartitionTaskQueue {
  private final EventLoop loop;
  private final Map<Long, CompletableFuture<?>> lastTasksByPartitionId = new HashMap<>();

  PartitionTaskQueue(EventLoop loop) {
    this.loop = loop;
  }

  /** {@code task} starts on the event loop, and the returned future completes there. */
  <T extends @Nullable Object> CompletableFuture<T> submitTask(
      long partitionId, Supplier<CompletableFuture<T>> task) {
    loop.checkThread();
    CompletableFuture<T> result =
        lastTasksByPartitionId
            .getOrDefault(partitionId, CompletableFuture.allOf())
            .handleAsync((_, _) -> task.get(), loop)
            .thenCompose(future -> future);
    lastTasksByPartitionId.put(partitionId, result);
    return result.whenCompleteAsync(
        (_, _) -> lastTasksByPartitionId.remove(partitionId, result), loop);
  }
}
