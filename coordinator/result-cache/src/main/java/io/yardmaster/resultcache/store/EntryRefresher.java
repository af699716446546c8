package io.yardmaster.resultcache.store;

import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import it.unimi.dsi.fastutil.HashCommon;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Advances the entries that no query has advanced, so that they never need deltas older than a few
 * seconds. A dashboard that refreshes every five minutes would otherwise find a gap each time.
 */
final class EntryRefresher {
  /** Each call refreshes one of this many groups of partitions, which spreads their reads. */
  private static final int GROUP_COUNT = 3;

  /** Refreshing an entry is assumed to cost this much, and stops once a scan would be cheaper. */
  private static final long COST_PER_IDLE_SECOND = 200;

  /** For upserts the nodes look up every changed key, which can take cores. */
  static final Duration MAX_IDLE_TIME = Duration.ofMinutes(16);

  private final EventLoop clock;
  private final AtomicInteger callCount = new AtomicInteger();

  EntryRefresher(EventLoop clock) {
    this.clock = clock;
  }

  /** Starts to advance the next group of {@code entries} to the versions of {@code image}. */
  void refreshEntries(List<CacheEntry> entries, MetadataImage image) {
    int group = callCount.getAndUpdate(count -> (count + 1) % GROUP_COUNT);
    for (CacheEntry entry : entries) {
      if (Math.floorMod(HashCommon.mix(entry.getKey().partitionId()), GROUP_COUNT) == group) {
        refreshEntry(entry, image, clock.nanoTime());
      }
    }
  }

  /** Starts to advance {@code entry} to the version of {@code image}, unless it has been idle. */
  static void refreshEntry(CacheEntry entry, MetadataImage image, long nowNanos) {
    PartitionTablets tablets = entry.findTablets(image);
    if (tablets != null && shouldRefreshEntry(entry, tablets.estimateScanCost(), nowNanos)) {
      var _ = entry.getState(tablets.getVersion(), tablets.estimateScanCost());
    }
  }

  private static boolean shouldRefreshEntry(CacheEntry entry, long scanCost, long nowNanos) {
    Duration idleTime = entry.getStatistics().getIdleTime(nowNanos);
    return idleTime.compareTo(MAX_IDLE_TIME) < 0
        && idleTime.toSeconds() * COST_PER_IDLE_SECOND < scanCost;
  }
}
