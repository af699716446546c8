package io.yardmaster.resultcache.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.collect.Iterables;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.resultcache.view.ViewState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares random maintained entries with a fresh scan, one at a time and at a limited rate. A
 * difference means a defect that may affect any entry, so it drops them all. The scan reads all
 * buckets, so that it does not repeat a defect in the pruning.
 */
final class EntryVerifier {
  private static final Logger logger = LoggerFactory.getLogger(EntryVerifier.class);
  private static final Duration MIN_INTERVAL = Duration.ofSeconds(1);

  private static final int MAX_RUNNING_STEP_COUNT = 2;

  private final CacheEnvironment environment;
  private final CacheMetrics metrics;
  private final EntryStore store;
  private final BuildScheduler scheduler;
  private final EventLoop clock;
  private final int rowsPerSecond;

  EntryVerifier(
      CacheEnvironment environment,
      CacheMetrics metrics,
      EntryStore store,
      BuildScheduler scheduler) {
    this.environment = environment;
    this.metrics = metrics;
    this.store = store;
    this.scheduler = scheduler;
    this.clock = environment.admission().getClock();
    this.rowsPerSecond = environment.settings().get(ResultCache.VERIFIED_ROWS_PER_SECOND);
  }

  void start() {
    if (rowsPerSecond > 0) {
      scheduleTask(MIN_INTERVAL, this::selectEntry);
    }
  }

  /** The delay precedes the scan, so that a coordinator that has just started adds no load. */
  private void selectEntry() {
    List<CacheEntry> entries =
        store.listStoredEntries().stream().filter(CacheEntry::hasAdvanced).toList();
    if (entries.isEmpty()) {
      start();
      return;
    }
    CacheEntry entry = entries.get(environment.random().nextInt(entries.size()));
    PartitionTablets tablets = entry.findTablets(environment.newestImage().get());
    long scanCost = tablets == null ? 0 : tablets.withAllBuckets().estimateScanCost();
    scheduleTask(
        Duration.ofSeconds(scanCost / rowsPerSecond),
        () -> {
          var _ =
              completedFuture(entry).thenCompose(this::verifyEntry).whenComplete((_, _) -> start());
        });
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
                    ? completedFuture(false)
                    : compareWithScan(state.get().getViewState(), tablets.withAllBuckets(), image));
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
      if (state.isConsistentWith(scanned)) {
        metrics.matchingVerifications.increment();
      } else {
        reportDifference(tablets);
      }
    } finally {
      memory.release();
    }
  }

  private void reportDifference(PartitionTablets tablets) {
    String message =
        "A cached result differed from a scan of tableId=%d, partitionId=%d at version=%d, so the result cache was dropped"
            .formatted(
                tablets.partition().tableId(), tablets.partition().id(), tablets.getVersion());
    scheduler.disableCopies();
    store.removeAllEntries();
    logger.error(message);
    metrics.differingVerifications.increment();
    environment.alertSink().accept(message);
  }

  private void scheduleTask(Duration delay, Runnable task) {
    clock.schedule(delay, () -> environment.buildExecutor().execute(task));
  }
}
