package io.yardmaster.ingest.lookup;

import io.yardmaster.common.Futures;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.KeyTable;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** The keys of a partial update: no other write may create or delete one, or change its times. */
public final class KeyReadSet implements ReadSet, AutoCloseable {
  private final NewKeyRule rule;
  private final KeyLookup lookup;

  private final KeySet keys;
  private final Map<Long, RowChangeSource.Subscription> subscriptions = new HashMap<>();
  private final Map<Long, Long> validatedVersions = new HashMap<>();

  /** Precedes the lookup of the latest keys. */
  private MetadataImage batchImage;

  /** Precedes the lookups of all keys whose partitions have not been validated yet. */
  private MetadataImage chunkImage;

  public KeyReadSet(KeyLookup lookup, NewKeyRule rule) {
    this.rule = rule;
    this.lookup = lookup;
    batchImage = lookup.context().getImage();
    chunkImage = batchImage;
    keys = new KeySet(rule.table(), lookup.memory());
  }

  /** Must precede the lookup of {@code rows}. */
  public void addKeys(Batch rows) {
    batchImage = lookup.context().getImage();
    keys.addKeys(rows);
  }

  @Override
  public boolean validateAt(Partition partition) {
    if (keys.isOpen()
        && readNewChanges(partition)
            .map(list -> list.stream().anyMatch(this::affectsKeys))
            .orElse(true)) {
      close();
    }
    return keys.isOpen();
  }

  @Override
  public void close() {
    keys.close();
    subscriptions.values().forEach(RowChangeSource.Subscription::close);
    subscriptions.clear();
  }

  /** Declares that the partitions of all keys have been validated, except for the latest keys. */
  void finishChunk() {
    chunkImage = batchImage;
  }

  NewKeyRule getRule() {
    return rule;
  }

  private Optional<List<RowChangeSource.Change>> readNewChanges(Partition partition) {
    long partitionId = partition.id();
    Partition start = chunkImage.partitions().get(partitionId);
    long fromVersion =
        validatedVersions.getOrDefault(
            partitionId, start == null ? Partition.INITIAL_VERSION : start.visibleVersion());
    validatedVersions.put(partitionId, partition.visibleVersion());
    RowChangeSource.Subscription subscription =
        subscriptions.computeIfAbsent(partitionId, lookup.changes()::subscribe);
    return fromVersion == partition.visibleVersion()
        ? Optional.of(List.of())
        : Futures.await(
            subscription.readChanges(
                fromVersion, partition.visibleVersion(), rule.getKeyAndTimeColumns()));
  }

  private boolean affectsKeys(RowChangeSource.Change change) {
    return !selectOwnRows(change.removed()).equals(selectOwnRows(change.added()));
  }

  private Set<List<@Nullable Object>> selectOwnRows(Batch rows) {
    int[] ids = keys.findIds(rows);
    return IntStream.range(0, ids.length)
        .filter(row -> ids[row] != KeyTable.ABSENT)
        .mapToObj(rows::getRow)
        .collect(Collectors.toSet());
  }
}
