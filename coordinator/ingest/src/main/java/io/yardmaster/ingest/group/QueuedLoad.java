package io.yardmaster.ingest.group;

import io.yardmaster.ingest.transaction.BufferedLoad;
import io.yardmaster.ingest.transaction.LoadResult;
import io.yardmaster.ingest.transaction.SumColumn;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * A load that waits for a transaction. It keeps its arrival, and so its order, through retries.
 *
 * @param partitionIds those of its rows, and the commit log in which it also takes a version
 * @param segmentIds the index segments, which all partitions share. They limit its rate of
 *     versions, but neither join it to other loads nor order it behind them.
 * @param failureCount the failed transactions that it was part of, not counting taken labels
 */
record QueuedLoad(
    BufferedLoad load,
    Set<Long> partitionIds,
    List<Long> segmentIds,
    CompletableFuture<LoadResult> result,
    long sequenceNumber,
    long arrivalNanos,
    int failureCount) {

  /**
   * A retry may follow a lookup of its sums that had a conflict or ran out of memory. Any other
   * retry keeps its large group, because small ones would multiply the versions under overload.
   */
  boolean mayLookUpKeys() {
    return load.newKeyTime() != null
        || (failureCount > 0 && !SumColumn.listColumns(load.schema()).isEmpty());
  }

  QueuedLoad withFailureCounted() {
    return new QueuedLoad(
        load, partitionIds, segmentIds, result, sequenceNumber, arrivalNanos, failureCount + 1);
  }
}
