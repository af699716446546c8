package io.yardmaster.resultcache.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.keyfilter.KeyFilters;
import io.yardmaster.resultcache.view.ViewState;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares random maintained entries, key filters and keyed views with a fresh scan, one at a time
 * and at a limited rate. A difference means a defect that may affect all that follows the deltas,
 * so it drops the whole cache. The scan reads all buckets, so that it does not repeat a defect in
 * the pruning.
 */
final class EntryVerifier {
  private static final Logger logger = LoggerFactory.getLogger(EntryVerifier.class);
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_RUNNING_STEP_COUNT = 2;

  private final CacheEnvironment environment;
  private final CacheMetrics metrics;
  private final EntryStore store;
  private final KeyFilters keyFilters;
  private final KeyedViewStore keyedViews;
  private final BuildScheduler scheduler;
  private final Runnable cacheRemover;
  private final EventLoop clock;
  private final int rowsPerSecond;

  EntryVerifier(
      CacheEnvironment environment,
      CacheMetrics metrics,
      EntryStore store,
      KeyFilters keyFilters,
      KeyedViewStore keyedViews,
      BuildScheduler scheduler,
      Runnable cacheRemover) {
    this.environment = environment;
    this.metrics = metrics;
    this.store = store;
    this.keyFilters = keyFilters;
    this.keyedViews = keyedViews;
    this.scheduler = scheduler;
    this.cacheRemover = cacheRemover;
    this.clock = environment.admission().getClock();
    this.rowsPerSecond = environment.settings().get(ResultCache.VERIFIED_ROWS_PER_SECOND);
  }

  void start() {
    if (rowsPerSecond > 0) {
      scheduleTask(MIN_INTERVAL, this::selectCandidate);
    }
  }

  private void selectCandidate() {
    List<CacheEntry> entries =
        store.listStoredEntries().stream().filter(CacheEntry::hasAdvanced).toList();
    List<Long> filteredPartitionIds = keyFilters.listAdvancedPartitionIds();
    List<KeyedVerifier> keyedVerifiers = keyedViews.createVerifiers();
    int firstKeyedIndex = entries.size() + filteredPartitionIds.size();
    if (firstKeyedIndex == 0 && keyedVerifiers.isEmpty()) {
      start();
      return;
    }
    MetadataImage image = environment.newestImage().get();
    int index = environment.random().nextInt(firstKeyedIndex + keyedVerifiers.size());
    if (index < entries.size()) {
      CacheEntry entry = entries.get(index);
      PartitionTablets tablets = entry.findTablets(image);
      scheduleCheck(
          estimateScanCost(tablets == null ? null : tablets.partition()), () -> verifyEntry(entry));
    } else if (index < firstKeyedIndex) {
      long partitionId = filteredPartitionIds.get(index - entries.size());
      scheduleCheck(
          estimateScanCost(image.partitions().get(partitionId)), () -> verifyFilter(partitionId));
    } else {
      KeyedVerifier verifier = keyedVerifiers.get(index - firstKeyedIndex);
      scheduleCheck(verifier.estimateRowCount(image), () -> verifyKeyedView(verifier));
    }
  }

  /**
   * Returns false once one of {@code columns} has been widened or dropped. No query reads it at a
   * later version, and the deltas no longer agree with a scan of it.
   */
  static boolean hasCurrentColumns(MetadataImage image, long partitionId, List<Column> columns) {
    Table table = image.catalog().getTable(image.getPartition(partitionId).tableId());
    Set<Integer> currentIds = Set.copyOf(Lists.transform(table.getColumns(), Column::getColumnId));
    return currentIds.containsAll(Lists.transform(columns, Column::getColumnId));
  }

  private static long estimateScanCost(@Nullable Partition partition) {
    return partition == null ? 0 : PartitionTablets.ofAllBuckets(partition).estimateScanCost();
  }

  /** The delay precedes the scan, so that a coordinator that has just started adds no load. */
  private void scheduleCheck(long scanCost, Supplier<CompletableFuture<?>> check) {
    scheduleTask(
        Duration.ofSeconds(scanCost / rowsPerSecond),
        () -> {
          var _ = completedFuture(check).thenCompose(Supplier::get).whenComplete((_, _) -> start());
        });
  }

  private CompletableFuture<?> verifyFilter(long partitionId) {
    MetadataImage image = environment.newestImage().get();
    Partition partition = image.partitions().get(partitionId);
    if (partition == null || scheduler.hasBacklog()) {
      return completedFuture(false);
    }
    CompletableFuture<Boolean> hasAllKeys = keyFilters.tryVerifyFilter(image, partition);
    return hasAllKeys == null
        ? completedFuture(false)
        : hasAllKeys.thenAccept(isConsistent -> recordResult(isConsistent, partition));
  }

  private CompletableFuture<?> verifyKeyedView(KeyedVerifier verifier) {
    MetadataImage image = environment.newestImage().get();
    return scheduler.hasBacklog() || !verifier.hasCurrentColumns(image)
        ? completedFuture(false)
        : verifier
            .verifyView(image, scheduler.createBackgroundScanner(image))
            .thenAccept(isConsistent -> recordResult(isConsistent, verifier.getPartition(image)));
  }

  private CompletableFuture<?> verifyEntry(CacheEntry entry) {
    MetadataImage image = environment.newestImage().get();
    PartitionTablets tablets = entry.findTablets(image);
    if (tablets == null || entry.isBuilding() || scheduler.hasBacklog()) {
      return completedFuture(false);
    }
    return entry
        .getState(tablets.getVersion(), tablets.estimateScanCost())
        .thenCompose(
            state ->
                state.isEmpty()
                        || !hasCurrentColumns(
                            image,
                            tablets.partition().id(),
                            state.get().getViewState().getDefinition().getInputColumns())
                    ? completedFuture(false)
                    : compareWithScan(
                        state.get().getViewState(),
                        PartitionTablets.ofAllBuckets(tablets.partition()),
                        image));
  }

  private CompletableFuture<Boolean> compareWithScan(
      ViewState state, PartitionTablets tablets, MetadataImage image) {
    return scheduler
        .createQueuedScan(
            new MaintainedDefinition(state.getDefinition()),
            List.of(tablets),
            environment.scannerFactory().apply(image),
            MAX_RUNNING_STEP_COUNT,
            BuildMeter.createUnlimited(),
            () -> 0)
        .computeStates()
        .thenApply(
            scanned -> {
              compareStates(
                  state, Iterables.getOnlyElement(scanned.values()).getViewState(), tablets);
              return true;
            });
  }

  /** Skips states that cannot be decoded within the memory for merges. */
  private void compareStates(ViewState state, ViewState scanned, PartitionTablets tablets) {
    Reservation memory =
        new Reservation(environment.admission().getMemory(MemoryShare.CACHE_MERGES));
    if (!memory.tryGrowTo(state.estimateWorkingBytes() + scanned.estimateWorkingBytes(), 0)) {
      return;
    }
    try {
      recordResult(state.isConsistentWith(scanned), tablets.partition());
    } finally {
      memory.release();
    }
  }

  private void recordResult(boolean isConsistent, Partition partition) {
    if (isConsistent) {
      metrics.matchingVerifications.increment();
      return;
    }
    String message =
        "A cached result differed from a scan of tableId=%d, partitionId=%d at version=%d, so the result cache was dropped"
            .formatted(partition.tableId(), partition.id(), partition.visibleVersion());
    scheduler.disableCopies();
    cacheRemover.run();
    logger.error(message);
    metrics.differingVerifications.increment();
    environment.alertSink().accept(message);
  }

  private void scheduleTask(Duration delay, Runnable task) {
    clock.schedule(delay, () -> environment.buildExecutor().execute(task));
  }
}
