package io.yardmaster.resultcache.delta;

import io.yardmaster.metadata.replay.VersionChange;
import io.yardmaster.protocol.Column;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.IntPredicate;

/**
 * Decides when to read images before a query asks for them. A lazy read covers many versions with
 * one call to each node, but its query waits for all the seeks. So a read starts early only once
 * the unread versions are worth a call of their own. Confined to the event loop, except where
 * noted.
 */
final class Prefetcher {
  /** About 5 ms of node time, which is 20 times the cost of a call. */
  private static final long MIN_COST_ROWS = 32_768;

  /** A read that costs no more than this came from the key index, and waiting saves nothing. */
  private static final long MAX_INDEXED_NANOS_PER_ROW = 2_000;

  /** Bounds the round trips of a lazy read, which can take one for each version. */
  private static final int MAX_UNREAD_VERSIONS = 16;

  /**
   * A node may discard an old version at any time, and a large partition is costly to scan again.
   */
  private static final Duration MAX_UNREAD_AGE = Duration.ofSeconds(5);

  /** A partition that no query has read for this long costs the nodes nothing more. */
  private static final Duration IDLE_TIMEOUT = Duration.ofMinutes(2);

  /** The reads of one partition, and the versions that became visible since the last one. */
  private static final class Reader {
    volatile long lastReadNanos;
    long lastPrefetchNanos;

    /** The cost of the prefetches since the last read, in scanned rows. */
    long prefetchedCostRows;

    List<Column> columns = List.of();
    final List<VersionChange> unreadChanges = new ArrayList<>();
    long firstUnreadNanos;
  }

  private final DeltaContext context;
  private final Subscriptions subscriptions;
  private final PartitionLogs logs;
  private final Consumer<DeltaRange> loader;
  private final Map<Long, Reader> readersByPartitionId = new ConcurrentHashMap<>();

  Prefetcher(
      DeltaContext context,
      Subscriptions subscriptions,
      PartitionLogs logs,
      Consumer<DeltaRange> loader) {
    this.subscriptions = subscriptions;
    this.logs = logs;
    this.context = context;
    this.loader = loader;
  }

  /** Records a read whose deltas were all stored. Thread-safe. */
  void recordHit(long partitionId) {
    Reader reader = readersByPartitionId.get(partitionId);
    if (reader != null) {
      reader.lastReadNanos = context.loop().nanoTime();
    }
  }

  /** Records a read that has to wait for its deltas. */
  void recordMiss(DeltaRange range) {
    Reader reader = readersByPartitionId.computeIfAbsent(range.partitionId(), _ -> new Reader());
    reader.lastReadNanos = context.loop().nanoTime();
    reader.columns = ColumnRows.mergeColumns(reader.columns, range.columns());
    reader.unreadChanges.removeIf(change -> change.version() <= range.toVersion());
  }

  void addChange(VersionChange change) {
    Reader reader = readersByPartitionId.get(change.partitionId());
    if (reader == null) {
      return;
    }
    if (reader.unreadChanges.isEmpty()) {
      reader.firstUnreadNanos = context.loop().nanoTime();
    }
    reader.unreadChanges.add(change);
    prefetchIfDue(reader);
  }

  /** Forgets the idle partitions, and reads the versions that have waited too long. */
  void checkTimeouts() {
    long nowNanos = context.loop().nanoTime();
    readersByPartitionId
        .entrySet()
        .removeIf(
            entry ->
                !subscriptions.hasLocalSubscriber(entry.getKey())
                    || nowNanos - entry.getValue().lastReadNanos > IDLE_TIMEOUT.toNanos());
    readersByPartitionId.values().forEach(this::prefetchIfDue);
  }

  private void prefetchIfDue(Reader reader) {
    List<VersionChange> changes = reader.unreadChanges;
    if (changes.isEmpty()) {
      return;
    }

    VersionChange last = changes.getLast();
    long seekCostRows =
        KeySeekPlan.SEEK_COST_ROWS * changes.stream().mapToLong(VersionChange::rowCount).sum();
    boolean isOverdue =
        context.loop().nanoTime() - reader.firstUnreadNanos > MAX_UNREAD_AGE.toNanos();
    boolean isLarge = last.after().rowCount() >= MIN_COST_ROWS;
    if (reader.lastReadNanos - reader.lastPrefetchNanos > 0) {
      reader.prefetchedCostRows = 0;
    }
    // One pass over the partition reads any number of keys, so further seeks are better left to it.
    boolean isCheap =
        reader.prefetchedCostRows + seekCostRows < last.after().rowCount()
            || logs.getLastReadNanosPerRow(last.partitionId()) <= MAX_INDEXED_NANOS_PER_ROW;
    if ((changes.size() >= MAX_UNREAD_VERSIONS && (isCheap || !isLarge))
        || (isLarge && ((seekCostRows >= MIN_COST_ROWS && isCheap) || isOverdue))) {
      reader.lastPrefetchNanos = context.loop().nanoTime();
      reader.prefetchedCostRows += seekCostRows;
      IntPredicate isNeeded = subscriptions.findNeededColumns(last.partitionId());
      reader.columns =
          reader.columns.stream().filter(column -> isNeeded.test(column.getColumnId())).toList();
      loader.accept(
          new DeltaRange(
              last.partitionId(),
              changes.getFirst().version() - 1,
              last.version(),
              reader.columns));
      changes.clear();
    }
  }
}
