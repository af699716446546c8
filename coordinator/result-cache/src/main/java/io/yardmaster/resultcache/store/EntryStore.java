package io.yardmaster.resultcache.store;

import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import io.yardmaster.admission.Budget;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * All entries, within one memory budget. Those with the least saved cost per byte are evicted
 * first. Thread-safe.
 */
final class EntryStore {
  /** Above this share of the budget, entries are evicted. The rest lets advances grow states. */
  private static final double HIGH_WATERMARK = 0.94;

  /** An eviction sorts all entries, so it frees more than it must. */
  private static final double LOW_WATERMARK = 0.9;

  private record RankedEntry(CacheEntry entry, double savedCostPerByte) {}

  private final EntryServices services;
  private final Budget memory;
  private final Map<EntryKey, CacheEntry> entries = new ConcurrentHashMap<>();
  private final Multiset<CacheEntry> scanningEntries = ConcurrentHashMultiset.create();
  private final Object evictionLock = new Object();

  // Guarded by this.
  private final DecayingSum evictedCostPerByte = new DecayingSum();

  EntryStore(EntryServices services) {
    this.services = services;
    this.memory = services.memory();
    services.metrics().registerGauge("bytes", memory::getUsedAmount);
    services.metrics().registerGauge("entries", () -> listStoredEntries().size());
  }

  /** Returns how much of {@code memory} must stay free for no entry to be evicted. */
  static long getHeadroomBytes(Budget memory) {
    return (long) Math.ceil(memory.getLimit() * (1 - HIGH_WATERMARK));
  }

  @Nullable CacheEntry findEntry(EntryKey key) {
    return entries.get(key);
  }

  /** Returns the existing entry or an empty one, or null if the memory is full. */
  @Nullable CacheEntry findOrCreateEntry(EntryKey key) {
    return entries.computeIfAbsent(
        key,
        _ -> memory.tryReserve(CacheEntry.OVERHEAD_BYTES) ? new CacheEntry(key, services) : null);
  }

  /** Returns whether the entry's build is queued or running here, and so depends on no peer. */
  boolean isScanning(CacheEntry entry) {
    return scanningEntries.contains(entry);
  }

  void beginScan(CacheEntry entry) {
    scanningEntries.add(entry);
  }

  void endScan(CacheEntry entry) {
    scanningEntries.remove(entry);
  }

  List<CacheEntry> listStoredEntries() {
    return entries.values().stream().filter(entry -> entry.getReservedBytes() > 0).toList();
  }

  /** Returns whether an entry of this size fits, or would outrank those that were evicted last. */
  synchronized boolean wouldRetain(CacheEntry entry, long stateBytes, long nowNanos) {
    return !exceedsShare(stateBytes, LOW_WATERMARK)
        || computeSavedCostPerByte(entry, stateBytes, nowNanos)
            > evictedCostPerByte.getSum(nowNanos);
  }

  /** Evicts entries if {@code addedBytes} more would pass the high watermark. */
  void evictEntriesFor(long addedBytes) {
    if (exceedsShare(addedBytes, HIGH_WATERMARK)) {
      synchronized (evictionLock) {
        if (exceedsShare(addedBytes, HIGH_WATERMARK)) {
          evictToLowWatermark(addedBytes);
        }
      }
    }
  }

  /** Frees superseded states and idle entries, and returns the maintained entries with states. */
  List<CacheEntry> removeExpiredStates() {
    List<CacheEntry> maintainedEntries = new ArrayList<>();
    long nowNanos = services.clock().nanoTime();
    for (CacheEntry entry : entries.values()) {
      entry.dropSupersededStates(nowNanos);
      if (entry.getStatistics().isIdle(nowNanos)) {
        removeEntry(entry);
      } else if (entry.isMaintained() && !entry.isBuilding()) {
        maintainedEntries.add(entry);
      }
    }
    evictEntriesFor(0);
    return maintainedEntries;
  }

  /**
   * Removes the entries that no query has used for the time that {@code maxIdleTimes} has for their
   * partition's id, if any.
   */
  void removeIdleEntries(LongFunction<Optional<Duration>> maxIdleTimes) {
    long nowNanos = services.clock().nanoTime();
    for (CacheEntry entry : entries.values()) {
      Optional<Duration> maxIdleTime = maxIdleTimes.apply(entry.getKey().partitionId());
      if (maxIdleTime.isPresent()
          && !entry.isBuilding()
          && entry.getStatistics().getIdleTime(nowNanos).compareTo(maxIdleTime.get()) >= 0) {
        removeEntry(entry);
      }
    }
  }

  void removeAllEntries() {
    entries.values().forEach(this::removeEntry);
  }

  private void evictToLowWatermark(long addedBytes) {
    long nowNanos = services.clock().nanoTime();
    Iterator<RankedEntry> ranking =
        entries.values().stream()
            .filter(entry -> !entry.isBuilding())
            .map(
                entry ->
                    new RankedEntry(
                        entry, computeSavedCostPerByte(entry, entry.getReservedBytes(), nowNanos)))
            .sorted(Comparator.comparingDouble(RankedEntry::savedCostPerByte))
            .iterator();
    while (ranking.hasNext() && exceedsShare(addedBytes, LOW_WATERMARK)) {
      RankedEntry victim = ranking.next();
      if (victim.entry().getReservedBytes() > 0) {
        services.metrics().evictions.increment();
      }
      if (victim.entry().getReservedBytes() > CacheEntry.OVERHEAD_BYTES) {
        victim.entry().dropStates(MissCause.EVICTED);
      } else {
        removeEntry(victim.entry());
      }
      synchronized (this) {
        evictedCostPerByte.setSum(victim.savedCostPerByte(), nowNanos);
      }
    }
  }

  private void removeEntry(CacheEntry entry) {
    if (entries.remove(entry.getKey(), entry)) {
      entry.close();
      memory.release(CacheEntry.OVERHEAD_BYTES);
    }
  }

  private boolean exceedsShare(long addedBytes, double share) {
    return memory.getUsedAmount() + addedBytes > memory.getLimit() * share;
  }

  private static double computeSavedCostPerByte(CacheEntry entry, long stateBytes, long nowNanos) {
    return entry.getStatistics().getSavedCost(nowNanos) / (CacheEntry.OVERHEAD_BYTES + stateBytes);
  }
}
