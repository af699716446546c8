package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.WrittenTablet;
import io.yardmaster.metadata.proto.ExportedLabel;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * The state that an adoption is to establish: the manifest's, or the one that recovery derived.
 *
 * @param partitions by id
 * @param transactions those that the new journal has to finish
 * @param versions by storage partition id and tablet version: the transactions above the manifest's
 *     visible versions
 * @param lostTxnIds the manifest's pre-committed transactions whose outcome is unknown
 * @param emptiedTableIds the tables with a partition that was dropped or truncated after the
 *     manifest
 */
public record TargetState(
    Map<Long, ObservedPartition> partitions,
    List<UnfinishedTransaction> transactions,
    Map<Long, Map<Long, VersionSource>> versions,
    Set<Long> lostTxnIds,
    Set<Long> emptiedTableIds) {

  /** The transaction of one version. */
  public record VersionSource(long txnId) {
    /** A transaction without rows that closes a gap. It has yet to get an id and be staged. */
    static final VersionSource EMPTY = new VersionSource(0);

    public boolean isEmpty() {
      return equals(EMPTY);
    }
  }

  static TargetState fromManifest(MetadataImage manifest, Map<Long, ObservedPartition> partitions) {
    Map<Long, Map<Long, VersionSource>> versions = new TreeMap<>();
    for (UnfinishedTransaction transaction : manifest.unfinishedTransactions().values()) {
      TransactionStatus status = transaction.getStatus();
      if (status.getState() == TransactionState.COMMITTED) {
        for (WrittenTablet written : WrittenTablet.listTablets(manifest, status)) {
          versions
              .computeIfAbsent(written.storagePartitionId(), _ -> new TreeMap<>())
              .put(written.version(), new VersionSource(status.getTxnId()));
        }
      }
    }
    return new TargetState(
        partitions,
        List.copyOf(manifest.unfinishedTransactions().values()),
        versions,
        Set.of(),
        Set.of());
  }

  public Map<Long, VersionSource> getVersions(ObservedCounter counter) {
    return versions.getOrDefault(counter.storagePartitionId(), Map.of());
  }

  /** Returns the transactions that have a version above the manifest's visible ones. */
  Set<Long> getCommittedTxnIds() {
    return versions.values().stream()
        .flatMap(sources -> sources.values().stream())
        .map(VersionSource::txnId)
        .collect(Collectors.toSet());
  }

  /** Their labels stay taken, so a repeated commit succeeds and loads nothing. */
  TargetState removeCommittedPrecommits(Set<Long> txnIds) {
    return new TargetState(
        partitions,
        transactions.stream()
            .filter(transaction -> !txnIds.contains(transaction.getStatus().getTxnId()))
            .toList(),
        versions,
        lostTxnIds,
        emptiedTableIds);
  }

  public List<ExportedLabel> removeLostLabels(List<ExportedLabel> labels) {
    return labels.stream().filter(label -> !lostTxnIds.contains(label.getTxnId())).toList();
  }

  /** Sets {@code possibly_removed} in the labels of {@link #emptiedTableIds}. */
  public List<ExportedLabel> markRemovedLoads(List<ExportedLabel> labels) {
    return labels.stream()
        .map(
            label ->
                emptiedTableIds.contains(label.getTableId())
                        || !Collections.disjoint(emptiedTableIds, label.getReplacedTableIdsList())
                    ? label.toBuilder().setPossiblyRemoved(true).build()
                    : label)
        .toList();
  }

  List<ObservedPartition> listPartitions(UnfinishedTransaction transaction) {
    return transaction.getStatus().getPartitionsList().stream()
        .map(write -> requireNonNull(partitions.get(write.getPartitionId())))
        .toList();
  }
}
