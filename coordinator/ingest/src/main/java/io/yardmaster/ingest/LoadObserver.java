package io.yardmaster.ingest;

import io.yardmaster.ingest.transaction.LoadResult;
import org.jspecify.annotations.Nullable;

/** Learns of each load that ends on the coordinator that received it. It must not block. */
@FunctionalInterface
public interface LoadObserver {
  /** {@code result} is null if the load has failed. */
  void recordLoad(long tableId, long rowCount, long durationNanos, @Nullable LoadResult result);
}
