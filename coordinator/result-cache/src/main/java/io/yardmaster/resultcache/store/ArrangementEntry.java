package io.yardmaster.resultcache.store;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.resultcache.disk.Snapshot;
import io.yardmaster.resultcache.keyed.Arrangement;
import io.yardmaster.resultcache.keyed.HashRun;
import io.yardmaster.resultcache.keyed.KeyedColumns;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The newest {@link Arrangement} of one partition by one key, which all keyed views share. Its
 * futures fail if the arrangement is missing or cannot follow the deltas. Thread-safe.
 */
final class ArrangementEntry {
  private final KeyedServices services;
  private final long partitionId;
  private final KeyedServices.RetainedMemory memory;
  private final AtomicBoolean isMerging = new AtomicBoolean();
  private volatile long lastUseNanos;

  // Guarded by this.
  private @Nullable Arrangement newest;
  private DeltaSource.@Nullable Subscription subscription;
  private CompletableFuture<?> lastBuild = CompletableFuture.allOf();
  private boolean isClosed;

  ArrangementEntry(KeyedServices services, long partitionId) {
    this.services = services;
    this.partitionId = partitionId;
    memory = services.new RetainedMemory();
    lastUseNanos = services.getNanoTime();
  }

  void recordUse() {
    lastUseNanos = services.getNanoTime();
  }

  synchronized boolean isUnusedFor(Duration duration) {
    return lastBuild.isDone() && services.getNanoTime() - lastUseNanos > duration.toNanos();
  }

  synchronized boolean hasColumns(KeyedColumns layout) {
    return newest != null && newest.layout().containsColumns(layout);
  }

  /**
   * Restores or scans the partition after the running build, unless the arrangement then has {@code
   * layout}.
   *
   * @param otherColumns those that other views will soon need
   */
  CompletableFuture<?> buildColumns(
      KeyedColumns layout,
      Supplier<List<Column>> otherColumns,
      Function<MetadataImage, ViewScanner> scannerFactory,
      LongConsumer spentNanos) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    CompletableFuture<?> previousBuild;
    synchronized (this) {
      if (hasColumns(layout)) {
        return CompletableFuture.allOf();
      }
      previousBuild = lastBuild;
      lastBuild = end;
    }
    return previousBuild
        .thenCompose(
            _ ->
                hasColumns(layout)
                    ? completedFuture(true)
                    : restoreColumns(layout)
                        .exceptionallyCompose(
                            _ ->
                                scanColumns(
                                    widenLayout(layout, otherColumns.get()),
                                    scannerFactory,
                                    spentNanos)))
        .whenComplete(
            (_, _) -> {
              recordUse();
              end.complete(true);
            });
  }

  /** Returns the rows at {@code version}, with at least the columns of {@code layout}. */
  CompletableFuture<Arrangement> readVersion(
      long version, KeyedColumns layout, @Nullable Arrangement previous) {
    Arrangement base = getNewest();
    if (base == null || !base.layout().containsColumns(layout)) {
      return KeyedServices.createFailure("partitionId=%d has no arrangement", partitionId);
    }
    if (version == base.version()) {
      return completedFuture(base);
    }
    Executor executor = services.entries.executor();
    if (version < base.version()) {
      // The queries that waited for a build would otherwise each revert all versions since.
      Arrangement closest =
          previous != null && Math.abs(previous.version() - version) < base.version() - version
              ? previous
              : base;
      return services
          .readDeltas(partitionId, closest.version(), version, layout.columns())
          .thenApplyAsync(
              deltas -> closest.applyDeltas(version, layout, deltas).mergeSmallRuns(), executor);
    }
    return services
        .readDeltas(partitionId, base.version(), version, base.layout().columns())
        .thenApplyAsync(deltas -> advanceRows(base, version, deltas), executor)
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                dropVersion(base.version());
              }
            });
  }

  /** Follows {@code image}, and starts the merge that is due. */
  void refreshRows(MetadataImage image) {
    Arrangement base = getNewest();
    Partition partition = image.partitions().get(partitionId);
    if (base == null || partition == null) {
      return;
    }
    if (partition.visibleVersion() > base.version()) {
      var _ = readVersion(partition.visibleVersion(), base.layout(), null);
    }
    List<HashRun> dueRuns = base.findLargeMerge();
    if (!dueRuns.isEmpty() && !isMerging.getAndSet(true)) {
      var _ = mergeRuns(base, dueRuns).whenComplete((_, _) -> isMerging.set(false));
    }
  }

  Optional<Snapshot> findSnapshot() {
    return Optional.ofNullable(getNewest())
        .map(rows -> SavedStates.createSnapshot(partitionId, rows));
  }

  synchronized void close() {
    isClosed = true;
    dropRows();
  }

  private synchronized @Nullable Arrangement getNewest() {
    return newest;
  }

  /** Keeps the columns that other views read, so that they go on with the new arrangement. */
  private KeyedColumns widenLayout(KeyedColumns layout, List<Column> otherColumns) {
    Arrangement current = getNewest();
    Map<Integer, Column> columnsById = new LinkedHashMap<>();
    Iterables.concat(
            layout.columns(),
            otherColumns,
            current == null ? List.of() : current.layout().columns())
        .forEach(column -> columnsById.putIfAbsent(column.getColumnId(), column));
    return new KeyedColumns(List.copyOf(columnsById.values()), layout.keyIndex());
  }

  private CompletableFuture<Boolean> scanColumns(
      KeyedColumns layout,
      Function<MetadataImage, ViewScanner> scannerFactory,
      LongConsumer spentNanos) {
    MetadataImage image = services.environment.newestImage().get();
    ArrangementScan scan =
        new ArrangementScan(
            services,
            layout,
            image.getPartition(partitionId),
            scannerFactory.apply(image),
            spentNanos);
    return storeRowsOf(layout, scan::scanPartition);
  }

  private CompletableFuture<Boolean> restoreColumns(KeyedColumns layout) {
    List<Column> columns = services.savedStates.findRestorableColumns(partitionId, layout);
    Partition partition = services.environment.newestImage().get().partitions().get(partitionId);
    if (columns == null || partition == null || getNewest() != null) {
      return KeyedServices.createFailure("partitionId=%d has no saved arrangement", partitionId);
    }
    KeyedColumns savedLayout = new KeyedColumns(columns, columns.indexOf(layout.getKey()));
    return storeRowsOf(
        savedLayout, () -> services.savedStates.restoreArrangement(partition, savedLayout));
  }

  private CompletableFuture<Boolean> storeRowsOf(
      KeyedColumns layout, Supplier<CompletableFuture<Arrangement>> build) {
    DeltaSource.Subscription newSubscription =
        services.entries.deltas().subscribe(partitionId, layout.columns());
    return build
        .get()
        .thenApply(rows -> storeBuild(rows, newSubscription))
        .whenComplete(
            (_, failure) -> {
              if (failure != null) {
                newSubscription.close();
              }
            });
  }

  private synchronized boolean storeBuild(
      Arrangement rows, DeltaSource.Subscription newSubscription) {
    checkState(
        !isClosed && memory.tryResize(rows.getRetainedBytes()),
        "The arrangement of partitionId=%s, with byteCount=%s, does not fit",
        partitionId,
        rows.getRetainedBytes());
    if (subscription != null) {
      subscription.close();
    }
    subscription = newSubscription;
    newest = rows;
    return true;
  }

  /** Another thread may have applied some of {@code deltas}, which follow {@code base}. */
  private synchronized Arrangement advanceRows(Arrangement base, long version, List<Delta> deltas) {
    Arrangement current = newest;
    if (current == null
        || !current.layout().equals(base.layout())
        || current.version() < base.version()
        || current.version() > version) {
      return base.applyDeltas(version, base.layout(), deltas);
    }
    List<Delta> remaining =
        deltas.stream().filter(delta -> delta.version() > current.version()).toList();
    Arrangement next = current.applyDeltas(version, current.layout(), remaining).mergeSmallRuns();
    storeRows(next);
    return next;
  }

  private CompletableFuture<?> mergeRuns(Arrangement base, List<HashRun> runs) {
    long workingBytes = runs.stream().mapToLong(HashRun::getRetainedBytes).sum();
    if (!services.entries.mergeMemory().tryReserve(workingBytes)) {
      return CompletableFuture.allOf();
    }
    HashRun.Merge merge = new HashRun.Merge(base.layout(), runs, services.segmentMemory);
    return services
        .runSteps(merge.getStepCount(), merge::runStep, _ -> {})
        .whenComplete(
            (_, failure) -> {
              services.entries.mergeMemory().release(workingBytes);
              finishMerge(runs, failure == null ? merge.finishRun() : null);
            });
  }

  private synchronized void finishMerge(List<HashRun> runs, @Nullable HashRun merged) {
    if (merged == null) {
      dropRows();
    } else if (newest != null) {
      storeRows(newest.replaceRuns(runs, merged));
    }
  }

  private synchronized void storeRows(Arrangement rows) {
    newest = rows;
    if (!memory.tryResize(rows.getRetainedBytes())) {
      dropRows();
    }
  }

  private synchronized void dropVersion(long version) {
    if (newest != null && newest.version() == version) {
      dropRows();
    }
  }

  private synchronized void dropRows() {
    newest = null;
    memory.release();
    if (subscription != null) {
      subscription.close();
      subscription = null;
    }
  }
}
