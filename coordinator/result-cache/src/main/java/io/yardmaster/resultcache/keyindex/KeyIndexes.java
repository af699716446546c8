package io.yardmaster.resultcache.keyindex;

import io.yardmaster.admission.Budget;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.Column;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The indexes of one coordinator, which share a budget. Those that look up the most keys for each
 * byte keep their memory. Confined to the event loop.
 */
public final class KeyIndexes {
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(10);

  /** At one call of {@link #releaseMemory} a second, a lookup counts half after 35 s. */
  private static final double DECAY_FACTOR = 0.98;

  /** An index replaces only those that are this much less useful, or two would take turns. */
  private static final int MIN_BENEFIT_RATIO = 4;

  private static final class Entry {
    final KeyIndex index;
    boolean isAcquired;
    long lastUseNanos;
    double recentKeyCount;

    // As of the last release, since the index belongs to other threads while it is acquired.
    long allocatedBytes;
    long evictionCount;

    /** The memory that it has lacked since the last {@link #releaseMemory}. */
    long refusedBytes;

    Entry(KeyIndex index) {
      this.index = index;
    }

    double getKeysPerByte() {
      return recentKeyCount / (double) Math.max(1, allocatedBytes + refusedBytes);
    }
  }

  private final Budget budget;
  private final EventLoop loop;
  private final Map<Long, Entry> entriesByPartitionId = new HashMap<>();

  public KeyIndexes(Budget budget, EventLoop loop) {
    this.budget = budget;
    this.loop = loop;
  }

  /** Thread-safe. */
  public long getFreeBytes() {
    return budget.getFreeAmount();
  }

  /** Requires that the partition's index is not acquired. */
  public OptionalLong findVersion(long partitionId) {
    Entry entry = entriesByPartitionId.get(partitionId);
    return entry == null ? OptionalLong.empty() : OptionalLong.of(entry.index.getVersion());
  }

  /**
   * Returns an index at the visible version of {@code partition}, for use until {@link
   * #releaseIndex}. An empty one replaces an index that is older or lacks a column. Returns null if
   * the index has passed that version.
   *
   * @param txnId the transaction of that version, or 0 if it is unknown
   */
  public @Nullable KeyIndex acquireIndex(
      Partition partition, long txnId, List<Column> keyColumns, List<Column> valueColumns) {
    Entry entry = entriesByPartitionId.get(partition.id());
    if (entry != null && entry.index.getVersion() > partition.visibleVersion()) {
      return null;
    }
    if (entry == null
        || entry.index.getVersion() < partition.visibleVersion()
        || (txnId != 0 && entry.index.getTxnId() != txnId)
        || !entry.index.tryRetainColumns(valueColumns)) {
      dropIndex(partition.id());
      entry = new Entry(new KeyIndex(partition, txnId, keyColumns, valueColumns, budget));
      entriesByPartitionId.put(partition.id(), entry);
    }
    entry.isAcquired = true;
    return entry.index;
  }

  /**
   * Ends the use of an acquired index.
   *
   * @param keyCount the keys that were looked up
   * @param refusedBytes the memory for lack of which tablets were not filled
   */
  public void releaseIndex(long partitionId, long keyCount, long refusedBytes) {
    Entry entry = entriesByPartitionId.get(partitionId);
    if (entry == null) {
      return;
    }
    entry.isAcquired = false;
    entry.lastUseNanos = loop.nanoTime();
    entry.recentKeyCount += (double) keyCount;
    entry.allocatedBytes = entry.index.getAllocatedBytes();
    long evictionCount = entry.index.countEvictions();
    if (refusedBytes > 0 && entry.allocatedBytes + refusedBytes <= budget.getLimit()) {
      entry.refusedBytes = refusedBytes;
    } else if (evictionCount > entry.evictionCount) {
      entry.refusedBytes = Math.max(entry.allocatedBytes, budget.getLimit() / 64);
    }
    entry.evictionCount = evictionCount;
  }

  /** No thread may be using the partition's index. */
  public void dropIndex(long partitionId) {
    Entry entry = entriesByPartitionId.remove(partitionId);
    if (entry != null) {
      entry.index.freeMemory();
    }
  }

  /** Drops the unneeded indexes, and those whose memory another one would use better. */
  public void releaseMemory(LongPredicate isNeeded) {
    Entry requester =
        entriesByPartitionId.values().stream()
            .filter(entry -> entry.refusedBytes > 0)
            .max(Comparator.comparingDouble(Entry::getKeysPerByte))
            .orElse(null);
    long missingBytes = requester == null ? 0 : requester.refusedBytes - budget.getFreeAmount();
    double minKeysPerByte = requester == null ? 0 : requester.getKeysPerByte() / MIN_BENEFIT_RATIO;
    List<Map.Entry<Long, Entry>> leastUsefulFirst =
        entriesByPartitionId.entrySet().stream()
            .sorted(Map.Entry.comparingByValue(Comparator.comparingDouble(Entry::getKeysPerByte)))
            .toList();
    for (Map.Entry<Long, Entry> candidate : leastUsefulFirst) {
      Entry entry = candidate.getValue();
      if (!entry.isAcquired
          && (!isNeeded.test(candidate.getKey())
              || loop.nanoTime() - entry.lastUseNanos > IDLE_TIMEOUT.toNanos()
              || (missingBytes > 0 && entry.getKeysPerByte() < minKeysPerByte))) {
        missingBytes -= entry.allocatedBytes;
        dropIndex(candidate.getKey());
      }
      entry.recentKeyCount *= DECAY_FACTOR;
      entry.refusedBytes = 0;
    }
  }
}
