package io.yardmaster.ingest;

import static java.util.Objects.requireNonNull;

import io.yardmaster.common.Futures;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Processes one batch of items for each key at a time, on the thread of its first item. The items
 * that arrive meanwhile form the next batch. Thread-safe.
 */
final class BatchingQueue<K, T, R> {
  private final class Waiter {
    final T item;
    final CompletableFuture<Optional<R>> result = new CompletableFuture<>();

    /** True once it is the first of a batch, and false once another thread has processed it. */
    final CompletableFuture<Boolean> isLeader = new CompletableFuture<>();

    Waiter(T item) {
      this.item = item;
    }
  }

  private final ToLongFunction<T> sizeFunction;
  private final long maxBatchSize;
  private final Function<List<T>, Optional<R>> processor;
  private final Map<K, Deque<Waiter>> queuesByKey = new HashMap<>();

  BatchingQueue(
      ToLongFunction<T> sizeFunction, long maxBatchSize, Function<List<T>, Optional<R>> processor) {
    this.sizeFunction = sizeFunction;
    this.maxBatchSize = maxBatchSize;
    this.processor = processor;
  }

  /** Blocks, and returns or throws what the processor did for the batch of {@code item}. */
  Optional<R> process(K key, T item) {
    Waiter waiter = enqueue(key, item);
    if (Futures.await(waiter.isLeader)) {
      List<Waiter> batch = takeBatch(key);
      try {
        Optional<R> result = processor.apply(batch.stream().map(member -> member.item).toList());
        batch.forEach(member -> member.result.complete(result));
      } catch (RuntimeException | Error e) {
        batch.forEach(member -> member.result.completeExceptionally(e));
      }
      batch.forEach(member -> member.isLeader.complete(false));
      startNextBatch(key);
    }
    return Futures.await(waiter.result);
  }

  private synchronized Waiter enqueue(K key, T item) {
    Waiter waiter = new Waiter(item);
    if (!queuesByKey.containsKey(key)) {
      waiter.isLeader.complete(true);
    }
    queuesByKey.computeIfAbsent(key, _ -> new ArrayDeque<>()).add(waiter);
    return waiter;
  }

  private synchronized List<Waiter> takeBatch(K key) {
    Deque<Waiter> queue = requireNonNull(queuesByKey.get(key));
    List<Waiter> batch = new ArrayList<>();
    for (long size = 0; size < maxBatchSize && !queue.isEmpty(); ) {
      batch.add(queue.remove());
      size += sizeFunction.applyAsLong(batch.getLast().item);
    }
    return batch;
  }

  private synchronized void startNextBatch(K key) {
    Waiter next = requireNonNull(queuesByKey.get(key)).peek();
    if (next == null) {
      queuesByKey.remove(key);
    } else {
      next.isLeader.complete(true);
    }
  }
}
