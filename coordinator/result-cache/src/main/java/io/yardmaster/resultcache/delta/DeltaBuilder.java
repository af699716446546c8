package io.yardmaster.resultcache.delta;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.resultcache.keyindex.KeyIndex;
import io.yardmaster.resultcache.keyindex.KeyIndexes;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Computes the deltas that need stored rows, from the writes that this coordinator has. The owner
 * of a partition's deltas also keeps its key index, which must see every version in order. Confined
 * to the event loop.
 */
final class DeltaBuilder {
  /** Beyond so many reads, a reader is better served by a scan. */
  static final int MAX_READ_COUNT = 32;

  private static final Logger logger = LoggerFactory.getLogger(DeltaBuilder.class);

  /** A pushed chunk can arrive after its version, and skipping that would cost the index. */
  private static final Duration MAX_CHUNK_DELAY = Duration.ofMillis(500);

  private static final Duration CHUNK_POLL_INTERVAL = Duration.ofMillis(5);

  private final DeltaContext context;
  private final Subscriptions subscriptions;
  private final PartitionLogs logs;
  private final KeyIndexes indexes;
  private final NodeReader reader;
  private final PartitionTaskQueue queue;
  private final Map<Long, ReadHints> hintsByPartitionId = new HashMap<>();

  DeltaBuilder(
      DeltaContext context,
      Subscriptions subscriptions,
      PartitionLogs logs,
      KeyIndexes indexes,
      TabletScanner scanner) {
    this.context = context;
    this.subscriptions = subscriptions;
    this.logs = logs;
    this.indexes = indexes;
    reader = new NodeReader(context, scanner);
    queue = new PartitionTaskQueue(context.loop());
  }

  /** Stores those deltas that can be computed of the ones that {@code read} lacks by its turn. */
  CompletableFuture<Void> buildDeltas(PendingRead read) {
    if (read.isFinished()) {
      return CompletableFuture.allOf();
    }
    return queue.submitTask(
        read.getRemainingRange().partitionId(),
        () -> awaitChunks(read).thenCompose(_ -> buildMissingDeltas(read.getRemainingRange())));
  }

  /** Call it every second. */
  void releaseUnusedState() {
    hintsByPartitionId.keySet().removeIf(partitionId -> !subscriptions.hasSubscriber(partitionId));
    indexes.releaseMemory(
        partitionId ->
            subscriptions.hasSubscriber(partitionId) && context.findTable(partitionId) != null);
  }

  private CompletableFuture<Void> awaitChunks(PendingRead read) {
    DeltaRange range = read.getRemainingRange();
    OptionalLong indexVersion = indexes.findVersion(range.partitionId());
    if (indexVersion.isEmpty()
        || indexVersion.getAsLong() >= range.toVersion()
        || !logs.awaitsChunks(range.withFromVersion(indexVersion.getAsLong()), MAX_CHUNK_DELAY)) {
      return CompletableFuture.allOf();
    }
    return context.awaitDelay(CHUNK_POLL_INTERVAL).thenCompose(_ -> awaitChunks(read));
  }

  private CompletableFuture<Void> buildMissingDeltas(DeltaRange range) {
    Table table = context.findTable(range.partitionId());
    CompletableFuture<Void> result = CompletableFuture.allOf();
    if (table == null || logs.findMissingRange(range).isEmpty()) {
      return result;
    }
    ReadHints hints = hintsByPartitionId.computeIfAbsent(range.partitionId(), _ -> new ReadHints());
    long indexVersion = indexes.findVersion(range.partitionId()).orElse(Long.MAX_VALUE);
    List<VisibleWrite> writes = findWrites(range, indexVersion);
    ImageColumns columns = ImageColumns.of(table, chooseColumns(range, writes, hints));
    long maxRowCount = logs.getWorkingBytes() / 2 / UpsertResolver.estimateBytesPerRow(columns);
    List<List<VisibleWrite>> groups =
        groupWrites(writes, maxRowCount, indexVersion).stream()
            .filter(group -> group.getFirst().change().version() <= range.toVersion())
            .toList();
    if (groups.size() <= MAX_READ_COUNT) {
      for (List<VisibleWrite> group : groups) {
        Supplier<CompletableFuture<List<StoredDelta>>> step =
            planGroup(table, columns, group, hints);
        result =
            result.thenComposeAsync(
                _ ->
                    hasOwnerSupplied(range, group)
                        ? CompletableFuture.allOf()
                        : storeDeltas(group, step.get()),
                context.loop());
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

  /** A remote owner may have answered after all, while the earlier groups were read. */
  private boolean hasOwnerSupplied(DeltaRange range, List<VisibleWrite> group) {
    DeltaRange groupRange =
        new DeltaRange(
            range.partitionId(),
            group.getFirst().change().version() - 1,
            group.getLast().change().version(),
            range.columns());
    return context.findRemoteOwner(range.partitionId()).isPresent()
        && logs.findMissingRange(groupRange).isEmpty();
  }

  /**
   * Starts at the index if all versions since then can be computed. It also takes later versions
   * along, so that slow reads cannot fall ever further behind.
   */
  private List<VisibleWrite> findWrites(DeltaRange range, long indexVersion) {
    List<VisibleWrite> writes = new ArrayList<>(logs.findWritesWithoutDelta(range));
    if (writes.isEmpty()) {
      return writes;
    }
    long skippedCount = range.fromVersion() - indexVersion;
    if (skippedCount > 0) {
      List<VisibleWrite> earlier =
          logs.findWritesWithoutDelta(
              new DeltaRange(
                  range.partitionId(), indexVersion, range.fromVersion(), range.columns()));
      writes.addAll(0, earlier.size() == skippedCount ? earlier : List.of());
    }
    long lastVersion = range.toVersion();
    for (VisibleWrite later :
        logs.findWritesWithoutDelta(
            new DeltaRange(
                range.partitionId(),
                lastVersion,
                lastVersion + MAX_READ_COUNT / 2,
                range.columns()))) {
      if (later.change().version() != ++lastVersion) {
        break;
      }
      writes.add(later);
    }
    return writes;
  }

  /** Returns the columns of all readers that {@code writes} have, so that one read serves all. */
  private List<Column> chooseColumns(DeltaRange range, List<VisibleWrite> writes, ReadHints hints) {
    hints.setColumns(
        ColumnRows.mergeColumns(
            subscriptions.findSubscribedColumns(range.partitionId()).orElse(hints.getColumns()),
            range.columns()));
    return hints.getColumns().stream()
        .filter(DeltaSource::hasExactDeltas)
        .filter(column -> Iterables.all(writes, write -> write.hasColumns(List.of(column))))
        .toList();
  }

  /**
   * Returns the groups that one read serves: a deletion, or at most {@code maxRowCount} rows of
   * consecutive versions, or one version. A group never spans the version of the index.
   */
  private static List<List<VisibleWrite>> groupWrites(
      List<VisibleWrite> writes, long maxRowCount, long indexVersion) {
    List<List<VisibleWrite>> groups = new ArrayList<>();
    VisibleWrite previous = null;
    long rowCount = 0;
    for (VisibleWrite write : writes) {
      rowCount += write.change().rowCount();
      boolean extendsGroup =
          previous instanceof VisibleWrite.Rows
              && write instanceof VisibleWrite.Rows
              && previous.change().version() + 1 == write.change().version()
              && previous.change().version() != indexVersion
              && rowCount <= maxRowCount;
      if (!extendsGroup) {
        groups.add(new ArrayList<>());
        rowCount = write.change().rowCount();
      }
      groups.getLast().add(write);
      previous = write;
    }
    return groups;
  }

  /** The read of a deletion starts at once. The returned step follows those of earlier groups. */
  private Supplier<CompletableFuture<List<StoredDelta>>> planGroup(
      Table table, ImageColumns columns, List<VisibleWrite> group, ReadHints hints) {
    if (!(group.getFirst() instanceof VisibleWrite.Deletion deletion)) {
      return () ->
          resolveUpserts(
              table, columns, group.stream().map(VisibleWrite.Rows.class::cast).toList(), hints);
    }
    if (table.definition().getKeyModel() == KeyModel.DUPLICATE) {
      CompletableFuture<StoredDelta> read = reader.readDeletion(deletion, hints.getColumns());
      return () -> read.thenApply(List::of);
    }
    CompletableFuture<StoredDelta> read = reader.readDeletion(deletion, columns.listDeltaColumns());
    return () ->
        read.thenComposeAsync(delta -> removeKeys(table, columns, deletion, delta), context.loop());
  }

  private CompletableFuture<List<StoredDelta>> resolveUpserts(
      Table table, ImageColumns columns, List<VisibleWrite.Rows> writes, ReadHints hints) {
    long rowCount = writes.stream().mapToLong(write -> write.change().rowCount()).sum();
    logs.releaseMemory(rowCount * UpsertResolver.estimateBytesPerRow(columns));
    IndexSession index = openIndex(table, columns, writes.getFirst().change().before());
    return releaseAfter(
        index,
        new UpsertResolver(context, reader, table, columns, writes, hints, index).resolveWrites());
  }

  private CompletableFuture<List<StoredDelta>> removeKeys(
      Table table, ImageColumns columns, VisibleWrite.Deletion deletion, StoredDelta delta) {
    // A predicate also removes deleted rows with their sequence values (W5), which no scan shows.
    IndexSession index =
        table.definition().hasSequenceColumnId()
            ? null
            : openIndex(table, columns, deletion.change().before());
    if (index == null) {
      return completedFuture(List.of(delta));
    }
    return releaseAfter(
        index,
        CompletableFuture.supplyAsync(
                () ->
                    index.removeKeys(
                        delta.removed().selectColumns(columns.keys()), deletion.change()),
                context.getRowExecutor(delta.getRetainedBytes()))
            .thenCompose(removal -> removal.thenApply(_ -> List.of(delta))));
  }

  /**
   * Returns null if another coordinator owns the partition, or the index is past {@code before}.
   */
  private @Nullable IndexSession openIndex(Table table, ImageColumns columns, Partition before) {
    if (context.findRemoteOwner(before.id()).isPresent()) {
      indexes.dropIndex(before.id());
      return null;
    }
    long txnId = logs.findTxnId(before.id(), before.visibleVersion()).orElse(0);
    KeyIndex index = indexes.acquireIndex(before, txnId, columns.keys(), columns.values());
    return index == null
        ? null
        : new IndexSession(context, reader, indexes, index, table, columns, before);
  }

  private CompletableFuture<List<StoredDelta>> releaseAfter(
      @Nullable IndexSession index, CompletableFuture<List<StoredDelta>> deltas) {
    return index == null
        ? deltas
        : deltas.whenCompleteAsync(
            (_, failure) -> index.releaseIndex(failure == null), context.loop());
  }

  private CompletableFuture<Void> storeDeltas(
      List<VisibleWrite> group, CompletableFuture<List<StoredDelta>> deltas) {
    long partitionId = group.getFirst().change().partitionId();
    return deltas
        .thenAcceptAsync(stored -> logs.addDeltas(partitionId, stored), context.loop())
        .exceptionallyComposeAsync(
            failure -> {
              group.forEach(logs::discardWrite);
              return CompletableFuture.failedFuture(failure);
            },
            context.loop());
  }
}
