package io.yardmaster.resultcache.store;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.ImmutableSet;
import com.google.common.hash.HashCode;
import io.micrometer.core.instrument.Counter;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.DoubleSupplier;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fulfills or abandons every claim that it is given: with a copy from a peer if one has the entry,
 * and otherwise with a scan. Thread-safe, and never blocks.
 */
final class BuildScheduler {
  private static final Logger logger = LoggerFactory.getLogger(BuildScheduler.class);

  // A node's plan repeats the build plan for each partition, with the rows of its broadcasts.
  private static final int MAX_PARTITIONS_PER_SCAN = 32;
  private static final long MAX_PLAN_BYTES = 256 << 10;

  /** A query's own scan is as likely to fail with these, so a backoff would only add scans. */
  private static final ImmutableSet<ErrorCode> TRANSIENT_ERRORS =
      ImmutableSet.of(ErrorCode.UNAVAILABLE, ErrorCode.REPLICA_UNAVAILABLE);

  private final EntryServices services;
  private final EntryStore store;
  private final BuildPolicy policy;
  private final EntryCopier copier;
  private final BuildQueue queue;
  private final BacklogWatcher watcher;
  private final Executor buildExecutor;
  private final Function<MetadataImage, ViewScanner> scannerFactory;
  private final Supplier<MetadataImage> newestImage;
  private volatile boolean areCopiesDisabled;
  private volatile boolean assumesRecurrence;

  BuildScheduler(
      CacheEnvironment environment,
      EntryServices services,
      EntryStore store,
      BuildPolicy policy,
      EntryCopier copier) {
    this.services = services;
    this.store = store;
    this.policy = policy;
    this.copier = copier;
    this.newestImage = environment.newestImage();
    this.queue =
        new BuildQueue(
            environment.admission().getQueue(ResourceGroup.CACHE_BUILDS), services.executor());
    this.watcher = new BacklogWatcher(environment, services);
    this.buildExecutor = environment.buildExecutor();
    this.scannerFactory = environment.scannerFactory();
  }

  static int getMaxPartitionsPerScan(EntryDefinition definition) {
    return Math.clamp(
        MAX_PLAN_BYTES / definition.getBuildPlan().computeEncodedBytes(),
        1,
        MAX_PARTITIONS_PER_SCAN);
  }

  void disableCopies() {
    areCopiesDisabled = true;
  }

  /** Makes {@link #exchangeHistory} report every view as recurring, for {@code duration}. */
  void assumeRecurrenceFor(Duration duration) {
    assumesRecurrence = true;
    services.clock().schedule(duration, () -> assumesRecurrence = false);
  }

  MetadataImage getNewestImage() {
    return newestImage.get();
  }

  boolean hasBacklog() {
    return queue.hasBacklog();
  }

  /** Completes once the policy knows whether a peer has had a query with these views. */
  CompletableFuture<?> exchangeHistory(
      List<HashCode> fingerprints, long tableId, MetadataImage image) {
    if (assumesRecurrence) {
      policy.recordSeenViews(fingerprints, tableId);
    }
    if (policy.hasSeenViews(fingerprints, tableId)) {
      return CompletableFuture.allOf();
    }
    return copier
        .announceViews(fingerprints, tableId, image)
        .thenAccept(
            isKnown -> {
              if (isKnown) {
                policy.recordSeenViews(fingerprints, tableId);
              }
            });
  }

  /** Builds entries of one definition at once, with the scanner of the query that claimed them. */
  void startSingleVersionBuilds(List<CacheEntry.Claim> claims, ViewScanner scanner) {
    var _ =
        scanEntries(
            claims,
            new ViewScan(
                claims.getFirst().definition,
                listTablets(claims),
                scanner,
                1,
                BuildMeter.createUnlimited(),
                services,
                services.executor()));
  }

  /** Builds entries of one definition at the versions of {@code image}. */
  void startMaintainedBuilds(List<CacheEntry.Claim> claims, MetadataImage image) {
    long startNanos = services.clock().nanoTime();
    for (CacheEntry.Claim claim : claims) {
      watcher.watchEntry(claim);
      var _ =
          claim
              .getState()
              .thenRun(
                  () ->
                      services
                          .metrics()
                          .buildTime
                          .record(Duration.ofNanos(services.clock().nanoTime() - startNanos)));
    }
    ViewScanner scanner = scannerFactory.apply(image);
    if (claims.getFirst().isReplacement || areCopiesDisabled) {
      // A peer's state may have the same depleted reserve or defect as the dropped one.
      queueScans(claims, scanner);
    } else {
      var _ =
          copier
              .startCopies(claims, image)
              .thenAcceptAsync(copies -> copyOrScan(claims, copies, scanner), services.executor());
    }
  }

  /** Returns a scan whose steps wait in the queue, where a higher {@code priority} goes first. */
  ViewScan createQueuedScan(
      EntryDefinition definition,
      List<PartitionTablets> partitions,
      ViewScanner scanner,
      long maxRunningStepCount,
      BuildMeter meter,
      DoubleSupplier priority) {
    return new ViewScan(
        definition,
        partitions,
        queue.createQueuedScanner(scanner, priority),
        maxRunningStepCount,
        meter,
        services,
        buildExecutor);
  }

  /** Returns a scanner of {@code image} whose scans queue behind those that queries wait for. */
  ViewScanner createBackgroundScanner(MetadataImage image) {
    return queue.createQueuedScanner(scannerFactory.apply(image), () -> 0);
  }

  private void copyOrScan(
      List<CacheEntry.Claim> claims,
      Map<CacheEntry.Claim, CompletableFuture<EntryState>> copies,
      ViewScanner scanner) {
    queueScans(claims.stream().filter(claim -> !copies.containsKey(claim)).toList(), scanner);
    copies.forEach(
        (claim, copy) -> {
          var _ =
              copy.whenComplete(
                  (state, failure) -> {
                    if (failure == null) {
                      fulfillClaim(
                          claim, state, /* spentNanos= */ 0, services.metrics().copiedBuilds);
                    } else {
                      logger.debug("Cannot copy the entry {}", claim.getEntry().getKey(), failure);
                      queueScan(List.of(claim), scanner);
                    }
                  });
        });
  }

  /** Small partitions share a scan, and so one call to each node. */
  private void queueScans(List<CacheEntry.Claim> claims, ViewScanner scanner) {
    if (claims.isEmpty()) {
      return;
    }
    int maxPartitionCount = getMaxPartitionsPerScan(claims.getFirst().definition);
    int start = 0;
    for (int end = 1; end <= claims.size(); end++) {
      if (end == claims.size()
          || end - start == maxPartitionCount
          || countRows(claims.subList(start, end + 1)) > PartitionTablets.ROWS_PER_STEP) {
        queueScan(claims.subList(start, end), scanner);
        start = end;
      }
    }
  }

  private void queueScan(List<CacheEntry.Claim> claims, ViewScanner scanner) {
    claims.forEach(claim -> store.beginScan(claim.getEntry()));
    DoubleSupplier priority =
        () -> {
          double maxPriority = 0;
          for (CacheEntry.Claim claim : claims) {
            maxPriority = Math.max(maxPriority, claim.getEntry().getBuildPriority());
          }
          return maxPriority;
        };
    var _ =
        scanEntries(
                claims,
                createQueuedScan(
                    claims.getFirst().definition,
                    listTablets(claims),
                    scanner,
                    queue.getMaxStepCountPerBuild(),
                    createMeter(claims.getFirst()),
                    priority))
            .whenComplete(
                (_, _) -> {
                  for (CacheEntry.Claim claim : claims) {
                    store.endScan(claim.getEntry());
                    claim.abandon();
                  }
                });
  }

  /**
   * Only the build of a single partition has several steps. It is not stopped without a measured
   * scan to compare it with, as after a restart, when every panel needs its build.
   */
  private static BuildMeter createMeter(CacheEntry.Claim claim) {
    return claim.tablets.rate().isMeasured()
        ? new BuildMeter(claim.getEntry().getAccount()::canContinueBuild)
        : BuildMeter.createUnlimited();
  }

  private static long countRows(List<CacheEntry.Claim> claims) {
    return claims.stream().mapToLong(claim -> claim.tablets.estimateRowCount()).sum();
  }

  private static List<PartitionTablets> listTablets(List<CacheEntry.Claim> claims) {
    return claims.stream().map(claim -> claim.tablets).toList();
  }

  private CompletableFuture<Map<Long, EntryState>> scanEntries(
      List<CacheEntry.Claim> claims, ViewScan viewScan) {
    CompletableFuture<Map<Long, EntryState>> scan = viewScan.computeStates();
    // The query that owns the claims of a single version abandons them when it ends.
    var _ = claims.getFirst().getState().thenRun(() -> scan.cancel(false));
    return scan.whenComplete(
        (states, failure) -> {
          // Another single version costs no more than the scan that its query would send anyway.
          long spentNanos =
              claims.getFirst().definition instanceof MaintainedDefinition
                  ? viewScan.getSpentNanos() / claims.size()
                  : 0;
          for (CacheEntry.Claim claim : claims) {
            if (failure == null) {
              EntryState state = requireNonNull(states.get(claim.tablets.partition().id()));
              fulfillClaim(claim, state, spentNanos, services.metrics().scannedBuilds);
            } else if (failure instanceof BuildMeter.CostlyBuildException costly) {
              services.metrics().deferredBuilds.increment();
              claim.getEntry().getAccount().deferBuild(spentNanos, costly.projectedNanos);
              claim.abandon();
            } else {
              abandonClaim(claim, spentNanos, failure);
            }
          }
        });
  }

  private void fulfillClaim(
      CacheEntry.Claim claim, EntryState state, long spentNanos, Counter counter) {
    counter.increment();
    claim.getEntry().getAccount().finishBuild(spentNanos);
    policy.recordStateBytes(claim, state.getRetainedBytes());
    if (state.getRetainedBytes() > services.memory().getFreeAmount()) {
      store.evictEntriesFor(state.getRetainedBytes());
    }
    claim.fulfill(state);
    store.evictEntriesFor(0); // The new entry competes with the others.
  }

  private void abandonClaim(CacheEntry.Claim claim, long spentNanos, Throwable failure) {
    logger.debug("Cannot build the entry {}", claim.getEntry().getKey(), failure);
    services.metrics().failedBuilds.increment();
    EntryStatistics statistics = claim.getEntry().getStatistics();
    if (failure instanceof ViewScan.OversizedStateException oversized) {
      if (oversized.partitionId == claim.tablets.partition().id()) {
        policy.recordStateBytes(claim, oversized.byteCount);
        statistics.recordOversizedState(services.clock().nanoTime());
      }
    } else if (!(failure instanceof CancellationException)
        && !TRANSIENT_ERRORS.contains(YardmasterException.from(failure).getCode())) {
      statistics.recordFailure(services.clock().nanoTime());
      claim.getEntry().getAccount().failBuild(spentNanos);
    }
    claim.abandon();
  }
}
