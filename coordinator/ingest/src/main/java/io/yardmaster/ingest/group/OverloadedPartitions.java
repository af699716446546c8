package io.yardmaster.ingest.group;

import com.google.common.collect.ImmutableSet;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.LoadCommitter;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.TransactionContext;
import java.time.Duration;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Remembers which partitions' queues have refused a load, here or at the table's owner, so that
 * later loads are refused as soon as their first rows name those partitions. Thread-safe.
 */
public final class OverloadedPartitions implements LoadCommitter {
  /** A forward's failure has only a code and a message, and OVERLOADED has other causes too. */
  private static final String MESSAGE_PREFIX = "Earlier loads into the same partitions have waited";

  /** A fraction of the queue's delay, so that the queue does not run empty meanwhile. */
  private static final int QUEUE_DELAY_DIVISOR = 5;

  private final TransactionContext context;
  private final LoadCommitter delegate;

  /** At least one partition of each key is overloaded. */
  private final Map<Set<Long>, String> messagesByPartitionIds = new ConcurrentHashMap<>();

  public OverloadedPartitions(TransactionContext context, LoadCommitter delegate) {
    this.context = context;
    this.delegate = delegate;
  }

  static YardmasterException createRefusal(Duration maxQueueDelay) {
    return new YardmasterException(
        ErrorCode.OVERLOADED,
        "%s longer than max_load_queue_delay=%d ms. Retry later"
            .formatted(MESSAGE_PREFIX, maxQueueDelay.toMillis()));
  }

  @Override
  public CompletableFuture<LoadResult> commitLoad(BufferedLoad load) {
    Set<Long> partitionIds = ImmutableSet.copyOf(load.getPartitionIds());
    return delegate
        .commitLoad(load)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                recordFailure(partitionIds, YardmasterException.from(failure));
              }
            });
  }

  /** Throws {@code OVERLOADED} if a queue has just refused a subset of {@code partitionIds}. */
  public void checkPartitions(Set<Long> partitionIds) {
    messagesByPartitionIds.forEach(
        (refusedIds, message) -> {
          if (partitionIds.containsAll(refusedIds)) {
            throw new YardmasterException(ErrorCode.OVERLOADED, message);
          }
        });
  }

  private void recordFailure(Set<Long> partitionIds, YardmasterException failure) {
    String message = String.valueOf(failure.getMessage());
    if (failure.getCode() == ErrorCode.OVERLOADED
        && message.startsWith(MESSAGE_PREFIX)
        && messagesByPartitionIds.putIfAbsent(partitionIds, message) == null) {
      context
          .loop()
          .execute(
              () ->
                  context
                      .loop()
                      .schedule(getRetention(), () -> messagesByPartitionIds.remove(partitionIds)));
    }
  }

  private Duration getRetention() {
    return context.maxQueueDelay().dividedBy(QUEUE_DELAY_DIVISOR);
  }
}
