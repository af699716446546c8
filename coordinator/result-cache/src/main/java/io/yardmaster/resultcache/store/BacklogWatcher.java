package io.yardmaster.resultcache.store;

import io.yardmaster.admission.MemoryShare;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Advances the entries of partitions that are loaded so fast that their deltas would be evicted
 * before the next query or the {@link EntryRefresher} reads them. That includes entries which are
 * still being built. Thread-safe.
 */
final class BacklogWatcher {
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(250);
  private static final int CHECKS_PER_CLEANUP = 16;

  /** At 256 bytes a row, the unread deltas of a partition take a 32nd of their budget. */
  private static final long BUDGET_BYTES_PER_UNREAD_ROW = 32 * 256;

  private static final class Readers {
    final Set<CacheEntry> entries = new LinkedHashSet<>();

    /** The rows that had been loaded into the partition at the last advance by this class. */
    long loadedRowCount;

    Readers(Partition partition) {
      loadedRowCount = partition.statistics().loadedRowCount();
    }
  }

  private final CacheEnvironment environment;
  private final EntryServices services;
  private final long maxUnreadRowCount;

  // Guarded by this. A check is scheduled while the map is not empty.
  private final Map<Long, Readers> readersByPartitionId = new HashMap<>();
  private long checkCount;

  BacklogWatcher(CacheEnvironment environment, EntryServices services) {
    this.environment = environment;
    this.services = services;
    maxUnreadRowCount =
        environment.admission().getMemory(MemoryShare.DELTAS).getLimit()
            / BUDGET_BYTES_PER_UNREAD_ROW;
  }

  /** Watches the entry of {@code claim} for as long as it is maintained. */
  synchronized void watchEntry(CacheEntry.Claim claim) {
    if (readersByPartitionId.isEmpty()) {
      scheduleCheck();
    }
    Partition partition = claim.tablets.partition();
    readersByPartitionId
        .computeIfAbsent(partition.id(), _ -> new Readers(partition))
        .entries
        .add(claim.getEntry());
  }

  private void scheduleCheck() {
    services.clock().schedule(CHECK_INTERVAL, () -> services.executor().execute(this::runCheck));
  }

  private void runCheck() {
    MetadataImage image = environment.newestImage().get();
    for (CacheEntry entry : takeDueEntries(image)) {
      EntryRefresher.refreshEntry(entry, image, services.clock().nanoTime());
    }
  }

  private synchronized List<CacheEntry> takeDueEntries(MetadataImage image) {
    if (++checkCount % CHECKS_PER_CLEANUP == 0) {
      for (Readers readers : readersByPartitionId.values()) {
        readers.entries.removeIf(entry -> !entry.isMaintained());
      }
      readersByPartitionId.values().removeIf(readers -> readers.entries.isEmpty());
    }
    if (!readersByPartitionId.isEmpty()) {
      scheduleCheck();
    }

    List<CacheEntry> dueEntries = new ArrayList<>();
    readersByPartitionId.forEach(
        (partitionId, readers) -> {
          Partition partition = image.partitions().get(partitionId);
          long loadedRowCount = partition == null ? 0 : partition.statistics().loadedRowCount();
          if (loadedRowCount - readers.loadedRowCount > maxUnreadRowCount) {
            readers.loadedRowCount = loadedRowCount;
            dueEntries.addAll(readers.entries);
          }
        });
    return dueEntries;
  }
}
