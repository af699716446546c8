package io.yardmaster.resultcache.keyfilter;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.collect.Lists;
import io.yardmaster.admission.MemoryShare;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.resultcache.store.CacheEnvironment;
import io.yardmaster.resultcache.store.PartitionTablets;
import io.yardmaster.resultcache.store.ViewScanner;
import io.yardmaster.resultcache.view.BuildPlan;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One coordinator's filters. A partition gets one once its look-ups have cost as much as a scan of
 * its keys, and keeps it while that saves more than its deltas cost. Costs are in scanned rows.
 * Thread-safe, and never blocks.
 */
public final class KeyFilters {
  private static final Logger logger = LoggerFactory.getLogger(KeyFilters.class);

  /** A seek takes a node about 0.2 ms. */
  public static final long SEEK_COST = 2_000;

  /** Keeps a few look-ups from building filters for a small table. */
  static final long MIN_BUILD_COST = 16 * SEEK_COST;

  /** The delta of an upsert may need the replaced row, which is read in batches. */
  private static final long COST_PER_UPSERTED_ROW = 200;

  private static final int MAX_BACKOFF_SHIFT = 6;
  private static final int MAX_PARTITION_COUNT = 50_000;
  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(5);

  private static final class Entry {
    final AtomicLong missedCost = new AtomicLong();
    final AtomicBoolean isStarting = new AtomicBoolean();
    volatile @Nullable PartitionKeyFilter filter;

    /** Each build that did not last doubles the misses before the next. */
    volatile int buildCount;

    boolean isRemoved;

    synchronized boolean trySetFilter(PartitionKeyFilter newFilter) {
      if (isRemoved || filter != null) {
        return false;
      }
      filter = newFilter;
      return true;
    }

    synchronized void clearFilter(PartitionKeyFilter closedFilter) {
      if (closedFilter.equals(filter)) {
        filter = null;
        missedCost.set(0);
        buildCount = Math.min(MAX_BACKOFF_SHIFT, buildCount + 1);
      }
    }

    synchronized void remove() {
      isRemoved = true;
      if (filter != null) {
        filter.close();
      }
    }
  }

  private final CacheEnvironment environment;
  private final Function<MetadataImage, ViewScanner> scannerFactory;
  private final KeyFilterMemory memory;

  /** A partition's distribution columns never change. */
  private final Cache<Long, Entry> entriesByPartitionId =
      Caffeine.newBuilder()
          .executor(Runnable::run)
          .scheduler(Scheduler.systemScheduler())
          .maximumSize(MAX_PARTITION_COUNT)
          .expireAfterAccess(MAX_IDLE_TIME)
          .<Long, Entry>removalListener((_, entry, _) -> requireNonNull(entry).remove())
          .build();

  public KeyFilters(
      CacheEnvironment environment, Function<MetadataImage, ViewScanner> scannerFactory) {
    this.scannerFactory = scannerFactory;
    this.environment = environment;
    this.memory = new KeyFilterMemory(environment.admission().getMemory(MemoryShare.RESULT_CACHE));
  }

  /** The keys of one scan. */
  public final class Probe {
    private final Table table;
    private final int[] hashes;

    /** {@code keys} has the distribution columns of {@code table}, none of them floating-point. */
    public Probe(Table table, Batch keys) {
      this.table = table;
      this.hashes = KeyHashSet.hashKeys(keys);
    }

    /**
     * Returns a test of the keys, by their row indexes, that is false only for those that {@code
     * partition} lacks at its visible version.
     *
     * @param readCost of the query's read of the partition without a filter
     */
    public IntPredicate testKeys(Partition partition, long readCost) {
      Entry entry = entriesByPartitionId.get(partition.id(), _ -> new Entry());
      PartitionKeyFilter filter = entry.filter;
      if (filter == null) {
        long buildCost = (partition.rowCount() + MIN_BUILD_COST) << entry.buildCount;
        if (entry.missedCost.addAndGet(readCost) >= buildCost) {
          tryStartBuild(entry, table, partition.id());
        }
      } else if (filter.isClosed()) {
        entry.clearFilter(filter);
      } else if (filter.tryAdvanceTo(partition.visibleVersion())) {
        return row -> {
          boolean mayExist = filter.mightContain(hashes[row]);
          filter.recordSaving(mayExist ? 0 : readCost / hashes.length);
          return mayExist;
        };
      }
      return _ -> true;
    }
  }

  /** Returns the partitions whose filters have applied a delta. */
  public List<Long> listAdvancedPartitionIds() {
    return entriesByPartitionId.asMap().keySet().stream()
        .filter(partitionId -> findAdvancedFilter(partitionId) != null)
        .sorted()
        .toList();
  }

  /**
   * Scans {@code partition} at its visible version in {@code image}, and returns whether its filter
   * has all keys. Returns null if no filter covers that version.
   */
  public @Nullable CompletableFuture<Boolean> tryVerifyFilter(
      MetadataImage image, Partition partition) {
    PartitionKeyFilter filter = findAdvancedFilter(partition.id());
    return filter != null && filter.tryAdvanceTo(partition.visibleVersion())
        ? scanKeys(image, partition, filter.getColumns(), filter::mightContainAll)
        : null;
  }

  public void removeAllFilters() {
    entriesByPartitionId.invalidateAll();
  }

  /** Does not count as a use of the filter. */
  private @Nullable PartitionKeyFilter findAdvancedFilter(long partitionId) {
    Entry entry = entriesByPartitionId.policy().getIfPresentQuietly(partitionId);
    PartitionKeyFilter filter = entry == null ? null : entry.filter;
    return filter != null && filter.hasAdvanced() ? filter : null;
  }

  /** A filter that queued would hold its memory and its subscription, so a later miss retries. */
  private void tryStartBuild(Entry entry, Table table, long partitionId) {
    if (!hasBuildBacklog() && entry.isStarting.compareAndSet(false, true)) {
      environment
          .buildExecutor()
          .execute(
              () -> {
                try {
                  if (!hasBuildBacklog()) {
                    var _ = buildFilter(entry, table, partitionId);
                  }
                } finally {
                  entry.isStarting.set(false);
                }
              });
    }
  }

  private boolean hasBuildBacklog() {
    return environment.admission().getQueue(ResourceGroup.CACHE_BUILDS).getWaitingCount() > 0;
  }

  private CompletableFuture<?> buildFilter(Entry entry, Table table, long partitionId) {
    MetadataImage image = environment.newestImage().get();
    Partition partition = image.partitions().get(partitionId);
    if (partition == null) {
      return CompletableFuture.allOf();
    }
    List<Column> columns =
        table.definition().getDistribution().getColumnIdsList().stream()
            .map(id -> table.getColumn(id).getColumn())
            .toList();
    long costPerDeltaRow =
        table.definition().getKeyModel() == KeyModel.DUPLICATE ? 1 : COST_PER_UPSERTED_ROW;
    PartitionKeyFilter filter =
        new PartitionKeyFilter(
            new PartitionKeyFilter.Source(
                partitionId,
                columns,
                partition.visibleVersion(),
                partition.rowCount(),
                costPerDeltaRow),
            environment.deltas(),
            environment.buildExecutor(),
            memory.new Account());
    if (!entry.trySetFilter(filter) || !filter.tryBeginScan()) {
      filter.close();
      return CompletableFuture.allOf();
    }
    return scanKeys(image, partition, columns, filter::tryAddScannedKeys)
        .whenComplete(
            (isComplete, failure) -> {
              if (failure == null && isComplete) {
                filter.finishScan();
              } else {
                logger.debug("Cannot build the key filter of partitionId={}", partitionId, failure);
                filter.close();
              }
            });
  }

  /** The result is false if {@code consumer} has ended the scan by returning false. */
  private CompletableFuture<Boolean> scanKeys(
      MetadataImage image, Partition partition, List<Column> columns, Predicate<Batch> consumer) {
    PlanNode node =
        PlanNode.newBuilder().setScan(PlanNode.Scan.newBuilder().addAllColumns(columns)).build();
    ViewScanner.Scan scan =
        scannerFactory
            .apply(image)
            .startScan(
                new BuildPlan(
                    List.of(node), List.copyOf(Lists.transform(columns, Column::getType))),
                List.of(PartitionTablets.ofAllBuckets(partition)));
    return readRemainingKeys(scan, consumer).whenComplete((_, _) -> scan.close());
  }

  private CompletableFuture<Boolean> readRemainingKeys(
      ViewScanner.Scan scan, Predicate<Batch> consumer) {
    return scan.fetchRows()
        .thenComposeAsync(
            fetched -> {
              if (fetched.isEmpty()) {
                return CompletableFuture.completedFuture(true);
              }
              for (Iterator<ViewScanner.PartitionRows> parts = fetched.get(); parts.hasNext(); ) {
                if (!consumer.test(parts.next().rows())) {
                  return CompletableFuture.completedFuture(false);
                }
              }
              return readRemainingKeys(scan, consumer);
            },
            environment.buildExecutor());
  }
}
