package io.yardmaster.adoption.check;

import com.google.common.collect.ImmutableListMultimap;
import com.google.common.collect.ListMultimap;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.VersionCounters;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.protocol.RowsetInfo;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * A partition of a manifest, joined with what the nodes hold of it.
 *
 * @param usableReplicas by bucket: those that are placed, and neither corrupt nor quarantined
 * @param unusableReplicas by bucket: those that are placed, and corrupt or quarantined
 * @param unplacedReplicas those that the partition's layout lacks
 * @param hasOnlyLeftovers whether all stored replicas, if there are any, are placed as quarantined
 */
public record ObservedPartition(
    Table table,
    Partition partition,
    List<List<StoredReplica>> usableReplicas,
    ListMultimap<Integer, StoredReplica> unusableReplicas,
    List<StoredReplica> unplacedReplicas,
    boolean hasOnlyLeftovers) {

  static ObservedPartition joinReplicas(
      Table table, Partition partition, List<StoredReplica> replicas) {
    TabletLayout layout = partition.layout();
    Map<Long, Integer> bucketsByTablet = new HashMap<>();
    List<List<StoredReplica>> usableReplicas = new ArrayList<>();
    for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
      bucketsByTablet.put(layout.getTabletId(bucket), bucket);
      usableReplicas.add(new ArrayList<>(layout.getReplicationFactor()));
    }
    List<StoredReplica> unplacedReplicas = new ArrayList<>();
    ImmutableListMultimap.Builder<Integer, StoredReplica> unusableReplicas =
        ImmutableListMultimap.builder();
    int quarantinedCount = 0;
    for (StoredReplica replica : replicas) {
      int bucket = bucketsByTablet.getOrDefault(replica.info().getTabletId(), -1);
      int slot = bucket < 0 ? -1 : layout.findSlot(bucket, replica.node().id());
      if (slot < 0
          || layout.getReplicaId(slot) != replica.info().getReplicaId()
          || partition.getStoragePartitionId(bucket) != replica.info().getPartitionId()) {
        unplacedReplicas.add(replica);
      } else if (!layout.isWritable(slot)) {
        quarantinedCount++;
        unusableReplicas.put(bucket, replica);
      } else if (replica.info().getCorrupt()) {
        unusableReplicas.put(bucket, replica);
      } else {
        usableReplicas.get(bucket).add(replica);
      }
    }
    return new ObservedPartition(
        table,
        partition,
        usableReplicas,
        unusableReplicas.build(),
        unplacedReplicas,
        quarantinedCount == replicas.size());
  }

  public Stream<StoredReplica> streamUsableReplicas() {
    return usableReplicas.stream().flatMap(List::stream);
  }

  IntStream streamBuckets() {
    return IntStream.range(0, usableReplicas.size());
  }

  /** Returns them in bucket order. */
  public List<ObservedCounter> listCounters() {
    return (partition.hasTabletCounters() ? streamBuckets() : IntStream.of(0))
        .mapToObj(this::getCounter)
        .toList();
  }

  ObservedCounter getCounter(int bucket) {
    return partition.hasTabletCounters()
        ? new ObservedCounter(this, bucket, bucket + 1)
        : new ObservedCounter(this, 0, usableReplicas.size());
  }

  /** Returns whether a replica has a version above the partition's committed ones. */
  boolean hasLaterVersion() {
    return listCounters().stream()
        .anyMatch(
            counter ->
                counter
                    .streamNewRowsets()
                    .anyMatch(rowset -> rowset.getEndVersion() > counter.committedVersion()));
  }

  /** Counts the rows of the rowsets that end above the committed versions, on one replica each. */
  long countMaxLaterRows() {
    return streamBuckets()
        .mapToLong(
            bucket ->
                findNewestReplica(bucket).stream()
                    .flatMap(replica -> replica.info().getRowsetsList().stream())
                    .filter(
                        rowset ->
                            rowset.getEndVersion() > partition.getCommittedTabletVersion(bucket))
                    .mapToLong(RowsetInfo::getRowCount)
                    .sum())
        .sum();
  }

  /** Returns whether some tablet has a committed version that no replica can scan yet. */
  boolean hasUnpublishedVersion() {
    return streamBuckets()
        .anyMatch(
            bucket ->
                Math.max(Partition.INITIAL_VERSION, getContiguousVersion(bucket))
                    < partition.getCommittedTabletVersion(bucket));
  }

  Set<Long> getStagedTxnIds() {
    return StoredReplica.collectStagedTxnIds(streamUsableReplicas());
  }

  /** Returns the bucket's usable replica with the highest {@code contiguous_version}. */
  Optional<StoredReplica> findNewestReplica(int bucket) {
    return usableReplicas.get(bucket).stream()
        .max(Comparator.comparingLong(replica -> replica.info().getContiguousVersion()));
  }

  /** Returns 0 if the bucket has no usable replica. */
  long getContiguousVersion(int bucket) {
    return findNewestReplica(bucket)
        .map(replica -> replica.info().getContiguousVersion())
        .orElse(0L);
  }

  /** Counts the corrupt and quarantined replicas that have a version above the committed one. */
  int countUnusableReplicasAhead(int bucket) {
    return (int)
        unusableReplicas.get(bucket).stream().filter(replica -> isAhead(bucket, replica)).count();
  }

  /**
   * Counts the unusable replicas that may hold a later load. A quarantined one can have returned to
   * service after the export, but unless it is corrupt, its version is reliable.
   */
  int countPossibleHoldersOfLaterLoad(int bucket) {
    return (int)
        unusableReplicas.get(bucket).stream()
            .filter(replica -> replica.info().getCorrupt() || isAhead(bucket, replica))
            .count();
  }

  private boolean isAhead(int bucket, StoredReplica replica) {
    return replica.info().getMaxVersion() > partition.getCommittedTabletVersion(bucket);
  }

  /** Returns whether a corrupt or quarantined replica has published a load. */
  boolean hasLoadedUnusableReplica() {
    return unusableReplicas.values().stream()
        .anyMatch(replica -> replica.info().getMaxVersion() > Partition.INITIAL_VERSION);
  }

  /** Returns the majority of the replication factor, which retired replicas do not raise. */
  int getReplicationMajority() {
    return partition.layout().getReplicationFactor() / 2 + 1;
  }

  /** Returns whether the usable voting replicas that pass {@code test} form a majority. */
  boolean hasMajority(int bucket, Predicate<StoredReplica> test) {
    return partition
        .layout()
        .hasMajority(bucket, slot -> findReplica(bucket, slot).filter(test).isPresent());
  }

  /** Like {@link #hasMajority}, but a replica that was not observed counts as passing. */
  boolean mayHaveMajority(int bucket, Predicate<StoredReplica> test) {
    TabletLayout layout = partition.layout();
    int voterCount = 0;
    int failingCount = 0;
    for (int slot = layout.getFirstReplicaIndex(bucket); slot < layout.getEndSlot(bucket); slot++) {
      if (layout.isVoting(slot)) {
        voterCount++;
        failingCount += findReplica(bucket, slot).filter(test.negate()).isPresent() ? 1 : 0;
      }
    }
    return Math.max(voterCount, layout.getReplicationFactor()) - failingCount
        >= layout.getMajority(bucket);
  }

  boolean isStagedInEveryWrittenBucket(TransactionStatus transaction) {
    return transaction.getPartitionsList().stream()
        .filter(write -> write.getPartitionId() == partition.id())
        .flatMapToInt(write -> IntStream.of(partition.listWrittenBuckets(write)))
        .mapToObj(usableReplicas::get)
        .allMatch(
            replicas ->
                replicas.stream().anyMatch(replica -> replica.hasStaged(transaction.getTxnId())));
  }

  Optional<StoredReplica> findReplica(int bucket, int slot) {
    long replicaId = partition.layout().getReplicaId(slot);
    return usableReplicas.get(bucket).stream()
        .filter(replica -> replica.info().getReplicaId() == replicaId)
        .findAny();
  }

  /** Returns this partition with {@code version} and {@code counters} committed and visible. */
  ObservedPartition withVersions(long version, VersionCounters counters) {
    Partition changed =
        new Partition(
                partition.id(),
                partition.tableId(),
                partition.definition(),
                partition.layout(),
                partition.created(),
                version,
                version,
                partition.statistics())
            .withCounters(counters, counters);
    return new ObservedPartition(
        table, changed, usableReplicas, unusableReplicas, unplacedReplicas, hasOnlyLeftovers);
  }

  @Override
  public String toString() {
    return "partition '%s' (id=%d) of table '%s'"
        .formatted(partition.definition().getName(), partition.id(), table.name());
  }
}
