package io.yardmaster.resultcache.delta;

import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the deltas that need stored rows, from the writes that this coordinator has. Confined to
 * the event loop.
 */
final class DeltaBuilder {
  private static final Logger logger = LoggerFactory.getLogger(DeltaBuilder.class);

  /** Beyond so many reads, a reader is better served by a scan. */
  private static final int MAX_READ_COUNT = 32;

  /** The keys, replies, images and deltas of a read, for each column of each written row. */
  private static final long READ_BYTES_PER_VALUE = 80;

  private final DeltaContext context;
  private final PartitionLogs logs;
  private final NodeReader reader;
  private final PartitionTaskQueue queue;
  private final Map<Long, ReadHints> hintsByPartitionId = new HashMap<>();

  DeltaBuilder(DeltaContext context, PartitionLogs logs, TabletScanner scanner) {
    this.context = context;
    this.logs = logs;
    reader = new NodeReader(context, scanner);
    queue = new PartitionTaskQueue(context.loop());
  }

  /** Stores those missing deltas of {@code range} that can be computed. */
  CompletableFuture<Void> buildDeltas(DeltaRange range) {
    ReadHints hints = hintsByPartitionId.computeIfAbsent(range.partitionId(), _ -> new ReadHints());
    hints.addColumns(range.columns());
    return queue.submitTask(range.partitionId(), () -> buildMissingDeltas(range, hints));
  }

  void removeUnusedHints(LongPredicate hasSubscriber) {
    hintsByPartitionId.keySet().removeIf(partitionId -> !hasSubscriber.test(partitionId));
  }

  private CompletableFuture<Void> buildMissingDeltas(DeltaRange range, ReadHints hints) {
    Table table = context.findTable(range.partitionId());
    CompletableFuture<Void> result = CompletableFuture.allOf();
    if (table == null) {
      return result;
    }
    long valuesPerRow = table.getKeyColumns().size() + (long) hints.getColumns().size();
    List<List<List<VisibleWrite>>> rounds =
        splitWrites(
                findWrites(range), logs.getWorkingBytes() / (READ_BYTES_PER_VALUE * valuesPerRow))
            .stream()
            .filter(writes -> writes.getFirst().change().version() <= range.toVersion())
            .map(writes -> groupWrites(table, writes))
            .toList();
    if (rounds.stream().mapToInt(List::size).sum() <= MAX_READ_COUNT) {
      for (List<List<VisibleWrite>> groups : rounds) {
        result = result.thenCompose(_ -> buildGroups(table, groups, hints));
      }
    }
    return result.exceptionally(
        failure -> {
          logger.info(
              "Cannot read the changed rows of partitionId={}: {}",
              range.partitionId(),
              YardmasterException.from(failure).getMessage());
          return null;
        });
  }

  /** A read takes the later versions along, so that slow reads cannot fall ever further behind. */
  private List<VisibleWrite> findWrites(DeltaRange range) {
    List<VisibleWrite> writes = new ArrayList<>(logs.findWritesWithoutDelta(range));
    if (!writes.isEmpty()) {
      writes.addAll(
          logs.findWritesWithoutDelta(
              new DeltaRange(
                  range.partitionId(),
                  range.toVersion(),
                  range.toVersion() + MAX_READ_COUNT / 2,
                  range.columns())));
    }
    return writes;
  }

  /** Returns runs of at most {@code maxRowCount} rows, or of one write. */
  private static List<List<VisibleWrite>> splitWrites(List<VisibleWrite> writes, long maxRowCount) {
    List<List<VisibleWrite>> runs = new ArrayList<>();
    long rowCount = 0;
    for (VisibleWrite write : writes) {
      rowCount += write.change().rowCount();
      if (runs.isEmpty() || rowCount > maxRowCount) {
        runs.add(new ArrayList<>());
        rowCount = write.change().rowCount();
      }
      runs.getLast().add(write);
    }
    return runs;
  }

  /** Each group reads its own versions. However many keys it has, it costs at most one scan. */
  private CompletableFuture<Void> buildGroups(
      Table table, List<List<VisibleWrite>> groups, ReadHints hints) {
    return CompletableFuture.allOf(
        groups.stream()
            .map(group -> buildGroup(table, group, hints))
            .toArray(CompletableFuture<?>[]::new));
  }

  private CompletableFuture<Void> buildGroup(
      Table table, List<VisibleWrite> group, ReadHints hints) {
    long partitionId = group.getFirst().change().partitionId();
    return readGroup(table, group, hints)
        .thenAcceptAsync(deltas -> logs.addDeltas(partitionId, deltas), context.loop())
        .exceptionallyComposeAsync(
            failure -> {
              group.forEach(logs::discardWrite);
              return CompletableFuture.failedFuture(failure);
            },
            context.loop());
  }

  private CompletableFuture<List<StoredDelta>> readGroup(
      Table table, List<VisibleWrite> group, ReadHints hints) {
    return group.getFirst() instanceof VisibleWrite.Deletion deletion
        ? reader.readDeletion(deletion, hints.getColumns()).thenApply(List::of)
        : reader.readUpserts(
            table, group.stream().map(VisibleWrite.Rows.class::cast).toList(), hints);
  }

  /**
   * Returns the groups that one read serves: a deletion, or the rows of consecutive versions. After
   * images that are read, and not folded, show only the last of a key's versions in a group.
   */
  private static List<List<VisibleWrite>> groupWrites(Table table, List<VisibleWrite> writes) {
    List<Column> keyColumns = table.getKeyColumns();
    List<List<VisibleWrite>> groups = new ArrayList<>();
    Set<List<@Nullable Object>> groupKeys = new HashSet<>();
    VisibleWrite previous = null;
    for (VisibleWrite write : writes) {
      List<List<@Nullable Object>> keys = List.of();
      if (!RowFolder.canFold(table) && write instanceof VisibleWrite.Rows upsert) {
        Batch batch = upsert.rows().selectColumns(keyColumns);
        keys = IntStream.range(0, batch.getRowCount()).mapToObj(batch::getRow).toList();
      }

      boolean extendsGroup =
          previous instanceof VisibleWrite.Rows
              && write instanceof VisibleWrite.Rows
              && previous.change().version() + 1 == write.change().version()
              && Collections.disjoint(groupKeys, keys);
      if (!extendsGroup) {
        groups.add(new ArrayList<>());
        groupKeys.clear();
      }
      groups.getLast().add(write);
      groupKeys.addAll(keys);
      previous = write;
    }
    return groups;
  }
}
