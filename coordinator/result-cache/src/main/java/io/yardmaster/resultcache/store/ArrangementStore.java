package io.yardmaster.resultcache.store;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.disk.Snapshot;
import io.yardmaster.resultcache.keyed.Arrangement;
import io.yardmaster.resultcache.keyed.KeyedInputs;
import io.yardmaster.resultcache.keyed.KeyedView;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** The arrangements of all keyed views. One stays for as long as a view reads it. Thread-safe. */
final class ArrangementStore {
  /** Outlasts the rebuild of a view, and the step to the view over the next day's partitions. */
  private static final Duration UNUSED_RETENTION = Duration.ofMinutes(1);

  private static final int MAX_REQUESTED_COLUMN_COUNT = 1_000;

  /** It is that of a query which misses a million rows. */
  private static final double BUILD_PRIORITY = 1e-6;

  private record Key(long partitionId, Column keyColumn) {}

  private record ColumnRequest(long tableId, Column keyColumn, Column column) {}

  private final KeyedServices services;
  private final BuildQueue queue;
  private final Map<Key, ArrangementEntry> entries = new ConcurrentHashMap<>();
  private final Cache<ColumnRequest, Boolean> recentRequests;

  ArrangementStore(KeyedServices services) {
    this.services = services;
    queue =
        new BuildQueue(
            services.environment.admission().getQueue(ResourceGroup.CACHE_BUILDS),
            services.entries.executor());
    recentRequests =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .ticker(services::getNanoTime)
            .expireAfterWrite(UNUSED_RETENTION)
            .maximumSize(MAX_REQUESTED_COLUMN_COUNT)
            .build();
  }

  /** The panels of a dashboard miss together, so the first build can include all their columns. */
  void recordMiss(KeyedView view) {
    for (KeyedView.Source source : view.sources()) {
      for (Column column : source.layout().columns()) {
        recentRequests.put(
            new ColumnRequest(source.tableId(), source.layout().getKey(), column), true);
      }
    }
  }

  /** Returns the rows that {@link #buildInputs} would scan now. */
  long countMissingRows(KeyedView.Source source, MetadataImage image) {
    long rowCount = 0;
    for (long partitionId : source.partitionIds()) {
      ArrangementEntry entry = entries.get(new Key(partitionId, source.layout().getKey()));
      if ((entry == null || !entry.hasColumns(source.layout()))
          && services.savedStates.findRestorableColumns(partitionId, source.layout()) == null) {
        rowCount += image.getPartition(partitionId).rowCount();
      }
    }
    return rowCount;
  }

  /** Returns whether the previous process has kept rows for each source of {@code view}. */
  boolean wereInputsSaved(KeyedView view) {
    return view.sources().stream()
        .allMatch(
            source ->
                source.partitionIds().stream()
                    .anyMatch(
                        id -> services.savedStates.wasRecentlyRestorable(id, source.layout())));
  }

  List<Snapshot> listSnapshots() {
    return entries.values().stream().flatMap(entry -> entry.findSnapshot().stream()).toList();
  }

  boolean hasInputs(KeyedView view) {
    return view.sources().stream()
        .allMatch(
            source ->
                source.partitionIds().stream()
                    .allMatch(id -> getEntry(source, id).hasColumns(source.layout())));
  }

  /**
   * Scans the missing arrangements: the sources in parallel, and the partitions of each in turn.
   */
  CompletableFuture<?> buildInputs(KeyedView view, LongConsumer spentNanos) {
    List<CompletableFuture<?>> sources = new ArrayList<>();
    for (KeyedView.Source source : view.sources()) {
      CompletableFuture<?> builds = CompletableFuture.allOf();
      for (long partitionId : source.partitionIds()) {
        builds =
            builds.thenComposeAsync(
                _ ->
                    getEntry(source, partitionId)
                        .buildColumns(
                            source.layout(),
                            () -> listRequestedColumns(source),
                            this::createScanner,
                            spentNanos),
                services.entries.executor());
      }
      sources.add(builds);
    }
    return CompletableFuture.allOf(sources.toArray(CompletableFuture[]::new));
  }

  /**
   * Returns the inputs at the versions of {@code image}, which must have their partitions.
   *
   * @param previous inputs of {@code view} that may be closer to those versions than the stored
   *     ones
   */
  CompletableFuture<KeyedInputs> readInputs(
      KeyedView view, MetadataImage image, @Nullable KeyedInputs previous) {
    List<CompletableFuture<List<Arrangement>>> sources = new ArrayList<>();
    for (KeyedView.Source source : view.sources()) {
      List<CompletableFuture<Arrangement>> partitions = new ArrayList<>();
      for (long partitionId : source.partitionIds()) {
        Arrangement previousRows =
            previous == null
                ? null
                : previous.arrangements().get(sources.size()).get(partitions.size());
        partitions.add(
            getEntry(source, partitionId)
                .readVersion(
                    image.getPartition(partitionId).visibleVersion(),
                    source.layout(),
                    previousRows));
      }
      sources.add(KeyedServices.collectResults(partitions));
    }
    return KeyedServices.collectResults(sources)
        .thenApply(arrangements -> new KeyedInputs(view, arrangements));
  }

  void recordUses(KeyedView view) {
    for (KeyedView.Source source : view.sources()) {
      source.partitionIds().forEach(partitionId -> getEntry(source, partitionId).recordUse());
    }
  }

  void sweepEntries(MetadataImage image) {
    entries.forEach(
        (key, entry) -> {
          if (!entry.isUnusedFor(UNUSED_RETENTION)) {
            entry.refreshRows(image);
          } else if (entries.remove(key, entry)) {
            entry.close();
          }
        });
  }

  void removeAllEntries() {
    entries.forEach(
        (key, entry) -> {
          if (entries.remove(key, entry)) {
            entry.close();
          }
        });
  }

  private ArrangementEntry getEntry(KeyedView.Source source, long partitionId) {
    return entries.computeIfAbsent(
        new Key(partitionId, source.layout().getKey()),
        _ -> new ArrangementEntry(services, partitionId));
  }

  private ViewScanner createScanner(MetadataImage image) {
    return queue.createQueuedScanner(
        services.environment.scannerFactory().apply(image), () -> BUILD_PRIORITY);
  }

  private List<Column> listRequestedColumns(KeyedView.Source source) {
    return recentRequests.asMap().keySet().stream()
        .filter(
            request ->
                request.tableId() == source.tableId()
                    && request.keyColumn().equals(source.layout().getKey()))
        .map(ColumnRequest::column)
        .toList();
  }
}
