package io.yardmaster.resultcache.store;

import com.google.common.collect.Comparators;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.resultcache.keyed.KeyedView;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * Puts the misses, builds and answers of one keyed view into its {@link CostAccount}. Thread-safe.
 */
final class KeyedCosts {
  /** An uncached join or window, on the nodes and the coordinator together. */
  private static final long MISS_NANOS_PER_ROW = 200;

  /** Shuffles report no CPU time, so a miss is assumed to keep at most this many cores busy. */
  private static final long CORES_PER_MISS = 8;

  /** A query rather waits for this multiple of its own cost than add a large join to the nodes. */
  private static final long WAIT_PER_MISS = 4;

  private static final long ARRANGEMENT_NANOS_PER_ROW = 500;
  private static final long OUTER_VIEW_NANOS_PER_ROW = 150;

  /** Few columns compress to less, so a view that exceeds the memory at this size is not tried. */
  private static final long MIN_BYTES_PER_VALUE = 2;

  final CostAccount account = new CostAccount();
  private final KeyedView view;
  private final KeyedServices services;
  private final ArrangementStore arrangements;
  private final EntryStatistics failures;
  private volatile long measuredMissNanos = Long.MAX_VALUE;

  KeyedCosts(KeyedView view, KeyedServices services, ArrangementStore arrangements) {
    this.view = view;
    this.services = services;
    this.arrangements = arrangements;
    failures = new EntryStatistics(services.getNanoTime());
  }

  /** Returns a lower bound on the arrangements of {@code view}. */
  static long estimateMinBytes(KeyedView view, MetadataImage image) {
    return view.sources().stream()
        .mapToLong(source -> estimateMinBytes(source, countRows(source, image)))
        .sum();
  }

  long estimateMissNanos(MetadataImage image) {
    return Math.min(measuredMissNanos, MISS_NANOS_PER_ROW * countSharedRows(image));
  }

  /** Records the time that a query has taken without the view. */
  void recordScan(long elapsedNanos) {
    measuredMissNanos = CORES_PER_MISS * elapsedNanos;
  }

  /**
   * Records a recurring miss, and returns whether its build is due.
   *
   * @param hasStates whether other outer views exist, whose savings then pay for the build
   */
  boolean shouldBuild(boolean hasStates, MetadataImage image) {
    if (failures.isInBackoff(services.getNanoTime())) {
      return false;
    }
    if (hasStates) {
      return account.getMaintenanceCredit() >= 0;
    }
    long missingRowCount = 0;
    long missingBytes = 0;
    for (KeyedView.Source source : view.sources()) {
      long rowCount = arrangements.countMissingRows(source, image);
      missingRowCount += rowCount;
      missingBytes += estimateMinBytes(source, rowCount);
    }
    account.recordMiss(estimateMissNanos(image));
    account.deferBuild(
        /* spentNanos= */ 0,
        ARRANGEMENT_NANOS_PER_ROW * missingRowCount
            + OUTER_VIEW_NANOS_PER_ROW * countSharedRows(image));
    return account.canAffordBuild() && missingBytes <= services.getFreeBytes();
  }

  /**
   * Scans beside the build would delay it on the nodes, and all views that share its arrangements.
   */
  boolean shouldAwaitBuild(MetadataImage image) {
    long missNanos = estimateMissNanos(image);
    return account.shouldAwaitBuild(WAIT_PER_MISS * missNanos)
        || !services.bypassLimiter.tryAcquire(missNanos);
  }

  /** Returns for how long a query waits for the changes that precede its own. */
  Duration getMaxLag(MetadataImage image) {
    return Comparators.max(
        services.entries.maxLag(), Duration.ofNanos(WAIT_PER_MISS * estimateMissNanos(image)));
  }

  void recordBuild(boolean isFirstBuild, long spentNanos, @Nullable Throwable failure) {
    CacheMetrics metrics = services.entries.metrics();
    (failure == null ? metrics.scannedBuilds : metrics.failedBuilds).increment();
    if (failure != null && !KeyedBuild.isOversized(failure)) {
      failures.recordFailure(services.getNanoTime());
    }
    if (!isFirstBuild) {
      account.recordMaintenance(spentNanos);
    } else if (failure == null) {
      account.finishBuild(spentNanos);
    } else {
      account.failBuild(spentNanos);
    }
  }

  long countSharedRows(MetadataImage image) {
    return view.sources().stream()
        .filter(source -> source.role() == KeyedView.Role.SHARED)
        .mapToLong(source -> countRows(source, image))
        .sum();
  }

  private static long estimateMinBytes(KeyedView.Source source, long rowCount) {
    return MIN_BYTES_PER_VALUE * source.layout().columns().size() * rowCount;
  }

  private static long countRows(KeyedView.Source source, MetadataImage image) {
    return source.partitionIds().stream().mapToLong(id -> image.getPartition(id).rowCount()).sum();
  }
}
