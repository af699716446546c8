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

  /** Beyond so many reads at once, a reader is better served by a scan. */
  private static final int MAX_READ_COUNT = 32;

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
    List<VisibleWrite> writes = findWrites(range);
    List<List<VisibleWrite>> groups = table == null ? List.of() : groupWrites(table, writes);
    if (table == null || groups.size() > MAX_READ_COUNT) {
      return CompletableFuture.allOf();
    }
    // Each group reads its own versions. However many keys it has, it costs at most one scan.
    return CompletableFuture.allOf(
            groups.stream()
                .map(group -> buildGroup(table, group, hints))
                .toArray(CompletableFuture<?>[]::new))
        .exceptionally(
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
