package io.yardmaster.resultcache.store;

import static java.util.Objects.requireNonNull;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.SetMultimap;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.common.Setting;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.resultcache.disk.Snapshot;
import io.yardmaster.resultcache.keyed.KeyedView;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;

/** The entries of all keyed views, and the arrangements that they share. Thread-safe. */
public final class KeyedViewStore {
  public static final Setting<Integer> MIN_ROW_COUNT =
      Setting.ofInt(
          "query_result_cache_min_keyed_rows",
          50_000,
          0,
          "Joins and latest rows by key are maintained only for tables with at least this many rows.");

  /** A view whose plan never recurs costs one small entry. */
  private static final int MAX_ENTRY_COUNT = 500;

  private final KeyedServices services;
  private final ArrangementStore arrangements;
  private final Cache<KeyedView, KeyedEntry> entries;
  private final int minRowCount;

  KeyedViewStore(KeyedServices services) {
    this.services = services;
    arrangements = new ArrangementStore(services);
    minRowCount = services.environment.settings().get(MIN_ROW_COUNT);
    entries =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .maximumSize(MAX_ENTRY_COUNT)
            .<KeyedView, KeyedEntry>removalListener((_, entry, _) -> requireNonNull(entry).close())
            .build();
  }

  public int getMinRowCount() {
    return minRowCount;
  }

  /** Returns false if the rows of {@code view} could not be kept even in an empty cache. */
  public boolean mayFitMemory(KeyedView view, MetadataImage image) {
    return KeyedCosts.estimateMinBytes(view, image) <= services.getMaxBytes();
  }

  /** Returns how many of the last runs of {@code request} in a row have been scanned. */
  public long countRecentMisses(KeyedReader.Request request) {
    return services.missHistory.countMisses(request);
  }

  /** Opens a reader for the query of {@code control}, at the versions of {@code image}. */
  public KeyedReader openReader(MetadataImage image, RequestControl control) {
    return new KeyedReader(services, this::getEntry, image, control);
  }

  void sweepEntries(MetadataImage image) {
    SetMultimap<Long, KeyedEntry> readersByPartitionId = LinkedHashMultimap.create();
    for (KeyedEntry entry : entries.asMap().values()) {
      if (!entry.sweepViews(image)) {
        entries.asMap().remove(entry.getView(), entry);
      } else if (entry.hasStates()) {
        for (KeyedView.Source source : entry.getView().sources()) {
          source.partitionIds().forEach(id -> readersByPartitionId.put(id, entry));
        }
      }
    }
    readersByPartitionId.asMap().forEach(this::chargeReads);
    arrangements.sweepEntries(image);
  }

  /** Returns a check for each view that has rows. */
  List<KeyedVerifier> createVerifiers() {
    return entries.asMap().values().stream()
        .filter(KeyedEntry::hasStates)
        .filter(
            entry ->
                entry.getView().sources().stream()
                    .noneMatch(source -> source.partitionIds().isEmpty()))
        .map(entry -> new KeyedVerifier(entry, services, arrangements))
        .toList();
  }

  /** Outer views are not saved, since they follow from the arrangements without a scan. */
  List<Snapshot> listSnapshots() {
    return arrangements.listSnapshots();
  }

  void refreshArrangements(MetadataImage image) {
    arrangements.sweepEntries(image);
  }

  /** Like {@link EntryStore#removeIdleEntries}. Their arrangements expire a minute later. */
  void removeIdleEntries(LongFunction<Optional<Duration>> maxIdleTimes) {
    entries
        .asMap()
        .values()
        .removeIf(
            entry ->
                entry.getView().sources().stream()
                    .flatMap(source -> source.partitionIds().stream())
                    .flatMap(partitionId -> maxIdleTimes.apply(partitionId).stream())
                    .anyMatch(entry::isUnusedFor));
  }

  void removeAllEntries() {
    entries.invalidateAll();
    arrangements.removeAllEntries();
  }

  /**
   * If the partition has entries of its own, {@link MaintenanceAuditor} has already charged them.
   */
  private void chargeReads(long partitionId, Collection<KeyedEntry> readers) {
    long shareNanos = services.entries.deltas().takeReadNanos(partitionId) / readers.size();
    readers.forEach(entry -> entry.getCosts().account.recordMaintenance(shareNanos));
  }

  private KeyedEntry getEntry(KeyedView view) {
    return entries.get(view, _ -> new KeyedEntry(view, services, arrangements));
  }
}
