package io.yardmaster.resultcache.store;

import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.WeakHashMap;

/**
 * Builds the next pane of each sliding window over a large partition before the window reaches it.
 * Otherwise the windows of all tables would miss in the same second. Thread-safe.
 */
final class PanePrefetcher {
  /** A pane that was read only a few times may belong to a window that does not slide. */
  private static final long MIN_REQUEST_COUNT = 3;

  /** A smaller partition is built within a few tens of milliseconds. */
  private static final long MIN_ROW_COUNT = 500_000;

  private final EntryStore store;
  private final BuildScheduler scheduler;
  private final EventLoop clock;

  // Guarded by this.
  private final Set<CacheEntry> visitedEntries = Collections.newSetFromMap(new WeakHashMap<>());

  PanePrefetcher(EntryStore store, BuildScheduler scheduler, EventLoop clock) {
    this.store = store;
    this.scheduler = scheduler;
    this.clock = clock;
  }

  /** Starts at most one build, so that periodic calls spread the scans. */
  synchronized void prefetchPane(List<CacheEntry> entries, MetadataImage image) {
    if (scheduler.hasBacklog()) {
      return;
    }
    for (CacheEntry entry : entries) {
      if (entry.getStatistics().getRequestCount() < MIN_REQUEST_COUNT
          || !entry.getAccount().hasPaidForBuild()) {
        continue;
      }
      PartitionTablets tablets = entry.findTablets(image);
      if (tablets != null
          && tablets.estimateRowCount() >= MIN_ROW_COUNT
          && visitedEntries.add(entry)
          && tryBuildNextPane(entry, tablets, image)) {
        return;
      }
    }
  }

  private boolean tryBuildNextPane(
      CacheEntry entry, PartitionTablets tablets, MetadataImage image) {
    MaintainedDefinition definition =
        entry
            .findNewestState()
            .flatMap(state -> state.getDefinition().findNextPane())
            .map(MaintainedDefinition::new)
            .orElse(null);
    if (definition == null) {
      return false;
    }
    CacheEntry next = store.findOrCreateEntry(new EntryKey(definition, tablets));
    CacheEntry.Claim claim = next == null ? null : next.tryClaim(definition, tablets);
    if (claim == null) {
      return false;
    }
    long nowNanos = clock.nanoTime();
    claim
        .getEntry()
        .getStatistics()
        .recordExpectedSaving(entry.getStatistics().getSavedCost(nowNanos), nowNanos);
    scheduler.startMaintainedBuilds(List.of(claim), image);
    return true;
  }
}
