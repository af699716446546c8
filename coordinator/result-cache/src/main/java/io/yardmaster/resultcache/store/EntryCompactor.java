package io.yardmaster.resultcache.store;

import io.yardmaster.engine.EngineException;
import io.yardmaster.resultcache.view.Compaction;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs the {@link Compaction}s that are due, one at a time. Thread-safe. */
final class EntryCompactor {

  private final EntryServices services;
  private final AtomicBoolean isRunning = new AtomicBoolean();

  EntryCompactor(EntryServices services) {
    this.services = services;
  }

  /** Returns at once if another call is running. */
  void compactEntries(List<CacheEntry> entries) {
    if (isRunning.getAndSet(true)) {
      return;
    }
    long maxWorkingBytes = services.mergeMemory().getLimit() / 3;
    try {
      for (CacheEntry entry : entries) {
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

    if (!services.mergeMemory().tryReserve(workingBytes)) {
      return;
    }
    try {
      entry.rewriteNewestState(compaction.mergeRuns());
    } catch (EngineException _) {
      // A sum overflows; whether a query fails is for its own scan to decide.
      entry.dropStates(MissCause.GAP);

    } finally {
      services.mergeMemory().release(workingBytes);
    }
  }
}
