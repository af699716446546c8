package io.yardmaster.ingest.group;

import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.LoadResult;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A load that waits for a transaction. It keeps its arrival, and so its order, through retries.
 *
 * @param partitionIds those of its rows, and the index segments and commit log in which it also
 *     takes a version
 * @param failureCount the failed transactions that it was part of, not counting taken labels
 */
record QueuedLoad(
    BufferedLoad load,
    Set<Long> partitionIds,
    CompletableFuture<LoadResult> result,
    long sequenceNumber,
    long arrivalNanos,
    int failureCount) {

  /** A retry may follow a lookup of its sums that had a conflict or ran out of memory. */
  boolean mayLookUpKeys() {
    return load.newKeyTime() != null || failureCount > 0;
  }

  QueuedLoad withFailureCounted() {
    return new QueuedLoad(
        load, partitionIds, result, sequenceNumber, arrivalNanos, failureCount + 1);
  }
}
