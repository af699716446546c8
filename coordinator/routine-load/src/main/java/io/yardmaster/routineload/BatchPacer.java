package io.yardmaster.routineload;

import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Spaces the small batches of each job, more widely the more jobs have records. Thread-safe. */
final class BatchPacer {
  private static final long MIN_INTERVAL_NANOS = Duration.ofMillis(100).toNanos();

  /** With it, a coordinator starts about 1,000 small batches a second at most. */
  private static final long NANOS_PER_READER = Duration.ofMillis(1).toNanos();

  private final Set<PartitionReader> activeReaders = ConcurrentHashMap.newKeySet();
  private volatile long intervalNanos = MIN_INTERVAL_NANOS;

  long getIntervalNanos() {
    return intervalNanos;
  }

  void recordBatch(PartitionReader reader) {
    activeReaders.add(reader);
  }

  /** Call it once a second. */
  void updateInterval() {
    intervalNanos = Math.max(MIN_INTERVAL_NANOS, activeReaders.size() * NANOS_PER_READER);
    activeReaders.clear();
  }
}
