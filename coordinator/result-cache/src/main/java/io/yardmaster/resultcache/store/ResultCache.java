package io.yardmaster.resultcache.store;

import com.google.common.collect.Comparators;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.admission.Admission;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.cluster.ClusterContext;
import io.yardmaster.common.Setting;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.resultcache.delta.DeltaSource;
import io.yardmaster.resultcache.disk.DiskCache;
import io.yardmaster.resultcache.disk.DiskContext;
import io.yardmaster.resultcache.disk.Snapshot;
import io.yardmaster.resultcache.keyfilter.KeyFilters;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The states of views by partition, which advance to each query's version with the deltas of the
 * commits between (S13). Thread-safe, and never blocks.
 *
 * <p>A query uses a {@link CacheReader}. On a miss, {@link BuildPolicy} selects a view, {@link
 * BuildScheduler} copies or scans its state, and {@link EntryStore} keeps it while it is worth its
 * memory. {@link CacheEntry} advances it while its {@link CostAccount} pays for that, and {@link
 * EntryVerifier} checks the result.
 */
public final class ResultCache {
  public static final Setting<Integer> VERIFIED_ROWS_PER_SECOND =
      Setting.ofInt(
          "query_result_cache_verified_rows_per_second",
          100_000,
          0,
          "How many rows a coordinator scans on average, to compare cached results with fresh ones. 0 turns that off.");
  public static final Setting<Duration> MAX_LAG =
      Setting.ofDuration(
          "query_result_cache_max_lag",
          "1s",
          "Queries scan while a cached result lags behind the loads by more than this, and by more than their scan costs, as long as the nodes have room for the scans.");

  private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(2);

  /**
   * After a restart every panel is a new plan. Scanning each once before its build would double the
   * work of the recovery, so for this long a large miss builds at once.
   */
  private static final Duration RECOVERY_DURATION = Duration.ofMinutes(1);

  /** A new owner copies the entries of its frequent queries from the former one in this time. */
  private static final Duration MOVED_ENTRY_RETENTION = Duration.ofSeconds(20);

  private final CacheEnvironment environment;
  private final EntryServices services;
  private final BypassLimiter bypassLimiter;
  private final EntryStore store;
  private final BuildPolicy policy;
  private final BuildScheduler scheduler;
  private final MaintenanceAuditor auditor;
  private final EntryRefresher refresher;
  private final EntryCompactor compactor;
  private final PanePrefetcher prefetcher;
  private final KeyedViewStore keyedViews;
  private final KeyFilters keyFilters;

  private final @Nullable DiskCache disk;

  private ResultCache(
      CacheEnvironment environment, EntryCopier peers, @Nullable DiskContext diskContext) {
    Admission admission = environment.admission();
    this.environment = environment;
    services =
        new EntryServices(
            admission.getClock(),
            admission.getMemory(MemoryShare.RESULT_CACHE),
            admission.getMemory(MemoryShare.CACHE_MERGES),
            environment.deltas(),
            new StateAdvancer(admission),
            environment.settings().get(MAX_LAG),
            environment.advanceExecutor(),
            new CacheMetrics(environment.meterRegistry()));
    bypassLimiter = new BypassLimiter(environment, services.metrics());
    store = new EntryStore(services);
    auditor = new MaintenanceAuditor(services.deltas());
    refresher = new EntryRefresher(services.clock());
    disk = diskContext == null ? null : new DiskCache(environment, diskContext, new UsedStates());
    SavedStates savedStates = new SavedStates(disk, services);
    policy = new BuildPolicy(store, services, savedStates);
    scheduler =
        new BuildScheduler(
            environment, services, store, policy, new RestoringEntryCopier(savedStates, peers));
    compactor = new EntryCompactor(services);
    keyFilters = new KeyFilters(environment, scheduler::createBackgroundScanner);
    prefetcher = new PanePrefetcher(store, scheduler, services.clock());
    keyedViews =
        new KeyedViewStore(
            new KeyedServices(environment, services, store, savedStates, bypassLimiter));
  }

  /** Starts a cache that has no peers, and no files if {@code disk} is null. */
  public static ResultCache start(CacheEnvironment environment, @Nullable DiskContext disk) {
    return new ResultCache(environment, EntryCopier.NONE, disk).startTimers();
  }

  /** Starts a cache that exchanges entries with the other coordinators of {@code cluster}. */
  public static ResultCache start(
      CacheEnvironment environment, ClusterContext cluster, @Nullable DiskContext disk) {
    DeltaSource deltas = environment.deltas();
    Executor executor = environment.buildExecutor();
    ResultCache cache =
        new ResultCache(environment, new PeerEntryCopier(cluster, deltas, executor), disk);
    new EntryServer(cache.store, cache.policy, deltas, cluster.metadata(), executor)
        .registerMethods(cluster.peerServer());
    cache.scheduler.assumeRecurrenceFor(RECOVERY_DURATION);
    return cache.startTimers();
  }

  /**
   * Opens a reader for the versions of {@code image}. The caller must close it.
   *
   * @param queryScanner builds single versions, under the query's deadline and memory limit
   */
  public CacheReader openReader(MetadataImage image, ViewScanner queryScanner) {
    return new CacheReader(services, store, policy, scheduler, bypassLimiter, image, queryScanner);
  }

  public KeyedViewStore getKeyedViews() {
    return keyedViews;
  }

  public KeyFilters getKeyFilters() {
    return keyFilters;
  }

  /** Drops every entry, and with it its memory and its subscription. */
  public void removeAllEntries() {
    store.removeAllEntries();
    keyedViews.removeAllEntries();
    keyFilters.removeAllFilters();
    if (disk != null) {
      disk.deleteAllFiles();
    }
  }

  /** Writes what a restart needs and the disk still lacks. See {@link DiskCache#stop}. */
  public CompletableFuture<?> saveEntries() {
    return disk == null ? CompletableFuture.allOf() : disk.stop();
  }

  /** The entries and arrangements that are kept up to date for queries. */
  private final class UsedStates implements DiskCache.StateSource {
    @Override
    public List<Snapshot> listStates() {
      List<Snapshot> states = new ArrayList<>(keyedViews.listSnapshots());
      listUsedEntries().forEach(entry -> entry.findSnapshot().ifPresent(states::add));
      return states;
    }

    @Override
    public void refreshStates() {
      MetadataImage image = environment.newestImage().get();
      keyedViews.refreshArrangements(image);
      for (CacheEntry entry : listUsedEntries()) {
        PartitionTablets tablets = entry.findTablets(image);
        if (tablets != null && entry.isMaintained()) {
          var _ = entry.getState(tablets.getVersion(), tablets.estimateScanCost());
        }
      }
    }

    private List<CacheEntry> listUsedEntries() {
      long nowNanos = services.clock().nanoTime();
      return store.listStoredEntries().stream()
          .filter(
              entry ->
                  entry
                          .getStatistics()
                          .getIdleTime(nowNanos)
                          .compareTo(EntryRefresher.MAX_IDLE_TIME)
                      < 0)
          .toList();
    }
  }

  @CanIgnoreReturnValue
  private ResultCache startTimers() {
    scheduleSweep();
    if (disk != null) {
      disk.start();
    }
    new EntryVerifier(
            environment,
            services.metrics(),
            store,
            keyFilters,
            keyedViews,
            scheduler,
            this::removeAllEntries)
        .start();
    return this;
  }

  private void scheduleSweep() {
    services
        .clock()
        .schedule(SWEEP_INTERVAL, () -> environment.buildExecutor().execute(this::sweepEntries));
  }

  /**
   * A coordinator that has lost a table for lack of CPU time must stop following its loads. An
   * entry that was used after the table's last routed query stays: it serves a query that has no
   * owner, or a join with a table that this coordinator owns.
   */
  private void removeMovedEntries() {
    Map<Long, Duration> idleTimesByTableId = environment.formerTables().get();
    if (idleTimesByTableId.isEmpty()) {
      return;
    }
    MetadataImage image = environment.newestImage().get();
    LongFunction<Optional<Duration>> maxIdleTimes =
        partitionId ->
            Optional.ofNullable(image.partitions().get(partitionId))
                .map(partition -> idleTimesByTableId.get(partition.tableId()))
                .map(idleTime -> Comparators.max(idleTime, MOVED_ENTRY_RETENTION));
    store.removeIdleEntries(maxIdleTimes);
    keyedViews.removeIdleEntries(maxIdleTimes);
  }

  private void sweepEntries() {
    scheduleSweep();
    removeMovedEntries();
    List<CacheEntry> entries = auditor.auditEntries(store.removeExpiredStates());
    refresher.refreshEntries(entries, environment.newestImage().get());
    prefetcher.prefetchPane(entries, environment.newestImage().get());
    keyedViews.sweepEntries(environment.newestImage().get());
    compactor.compactEntries(entries);
  }
}
