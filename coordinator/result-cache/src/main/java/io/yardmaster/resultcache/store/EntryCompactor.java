package io.yardmaster.resultcache.store;

import io.yardmaster.engine.EngineException;
import io.yardmaster.resultcache.view.Compaction;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs the {@link Compaction}s that are due, one at a time, in the cache's memory. Thread-safe. */
final class EntryCompactor {
  /** The share of the budget that one compaction may evict entries for. */
  private static final double MAX_WORKING_SHARE = 0.25;

  private final EntryServices services;
  private final EntryStore store;
  private final AtomicBoolean isRunning = new AtomicBoolean();

  EntryCompactor(EntryServices services, EntryStore store) {
    this.services = services;
    this.store = store;
  }

  /** Returns at once if another call is running. */
  void compactEntries() {
    if (isRunning.getAndSet(true)) {
      return;
    }
    long maxWorkingBytes = (long) (MAX_WORKING_SHARE * services.memory().getLimit());
    try {
      for (CacheEntry entry : store.listStoredEntries()) {
        entry
            .findNewestState()
            .flatMap(state -> state.findCompaction(maxWorkingBytes))
            .ifPresent(compaction -> compactEntry(entry, compaction));
      }
    } finally {
      isRunning.set(false);
    }
  }

  private void compactEntry(CacheEntry entry, Compaction compaction) {
    long workingBytes = compaction.estimateWorkingBytes();

    store.evictEntriesFor(workingBytes);
    if (!services.memory().tryReserve(workingBytes)) {
      return;
    }
    try {
      entry.rewriteNewestState(compaction.mergeRuns());
    } catch (EngineException _) {
      // A sum overflows; whether a query fails is for its own scan to decide.
      entry.dropStates(MissCause.GAP);

    } finally {
      services.memory().release(workingBytes);
    }
  }
}
