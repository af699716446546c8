package io.yardmaster.adoption.check;

import static java.util.Objects.requireNonNull;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.primitives.Longs;
import io.yardmaster.adoption.tier.ProbeResult;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.common.IdRanges;
import io.yardmaster.metadata.Accounts;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.StagedAcknowledgments;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.StagedReplicas;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.RowsetInfo;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/** Adds to a manifest what the journal needs to know from the nodes. */
final class AdoptedImageBuilder {

  private final MetadataImage manifest;
  private final TargetState target;
  private final ProbeResult probe;
  private final long fenceEpoch;
  private final Map<Long, StorageNode.Builder> nodes = new HashMap<>();

  AdoptedImageBuilder(
      MetadataImage manifest, TargetState target, ProbeResult probe, long fenceEpoch) {
    this.fenceEpoch = fenceEpoch;
    this.manifest = manifest;
    this.target = target;
    this.probe = probe;
    manifest.nodes().forEach((id, node) -> nodes.put(id, node.toBuilder()));
    for (ReachedNode node : probe.nodes()) {
      nodes
          .computeIfAbsent(
              node.id(), id -> StorageNode.newBuilder().setId(id).setAddress(node.address()))
          .setStoreId(node.info().getStoreId())
          .setIncarnationId(node.info().getIncarnationId());
    }
  }

  MetadataImage buildImage(
      Catalog catalog,
      Accounts accounts,
      PSortedMap<Long, Job> jobs,
      Iterable<StoredReplica> allReplicas) {
    PSortedMap<Long, Partition> partitions = TreePMap.empty();
    for (ObservedPartition observed : target.partitions().values()) {
      recordUncheckedReplicas(observed.partition());
      partitions = partitions.plus(observed.partition().id(), buildPartition(observed));
    }
    PSortedMap<Long, UnfinishedTransaction> transactions = TreePMap.empty();
    for (UnfinishedTransaction transaction : target.transactions()) {
      transactions =
          transactions.plus(
              transaction.getStatus().getTxnId(),
              transaction.toBuilder()
                  .setStatus(assumeKeyConflicts(transaction.getStatus()))
                  .setStaged(describeStagedReplicas(transaction))
                  .build());
    }
    return new MetadataImage(
        0,
        buildClusterState(allReplicas),
        TreePMap.from(Maps.transformValues(nodes, StorageNode.Builder::build)),
        catalog,
        accounts,
        partitions,
        transactions,
        TreePMap.empty(),
        jobs);
  }

  /** No manifest says whether a write deletes keys or needs them to exist, so it may do both. */
  private TransactionStatus assumeKeyConflicts(TransactionStatus status) {
    TransactionStatus.Builder result = status.toBuilder();
    for (PartitionWrite.Builder write : result.getPartitionsBuilderList()) {
      if (manifest
              .getTableOf(manifest.getPartition(write.getPartitionId()))
              .definition()
              .getKeyModel()
          == KeyModel.UNIQUE) {
        write.setDeletesKeys(true).setKeysReadIndex(1);
      }
    }
    return result.build();
  }

  private ClusterState buildClusterState(Iterable<StoredReplica> allReplicas) {
    long maxId = nodes.keySet().stream().reduce(manifest.nextId(), Math::max);
    long maxTxnId = manifest.cluster().getNextTxnId();
    for (StoredReplica replica : allReplicas) {
      ReplicaInfo info = replica.info();
      maxId =
          Longs.max(
              maxId,
              info.getTableId(),
              info.getPartitionId(),
              info.getTabletId(),
              info.getReplicaId());
      for (long txnId :
          Iterables.concat(
              info.getStagedTxnIdsList(),
              Lists.transform(info.getRowsetsList(), RowsetInfo::getTxnId))) {
        maxTxnId = Math.max(maxTxnId, txnId);
      }
    }
    // Earlier coordinators may have used ids that neither the manifest nor a reached node shows.
    long firstId = IdRanges.OBJECT.getFirstId(fenceEpoch, maxId);
    long firstTxnId = IdRanges.TRANSACTION.getFirstId(fenceEpoch, maxTxnId);
    return manifest.cluster().toBuilder()
        .setEpochOffset(probe.getHighestEpochNode().getEpoch())

        // Recovery can add such a partition to a manifest from before the final cut-over.
        .setCutOverFinal(
            manifest.cluster().getCutOverFinal()
                || target.partitions().values().stream()
                    .anyMatch(observed -> observed.partition().hasTabletCounters()))
        .setFirstId(firstId)
        .setNextId(firstId)
        .setFirstTxnId(firstTxnId)
        .setNextTxnId(firstTxnId)
        .build();
  }

  /** Recovery may number the versions after the manifest's differently from an unreached node. */
  private void recordUncheckedReplicas(Partition partition) {
    Partition listed = manifest.getPartition(partition.id());
    for (int bucket = 0; bucket < partition.layout().getBucketCount(); bucket++) {
      long version =
          Math.min(
              partition.getCommittedTabletVersion(bucket),
              listed.getCommittedTabletVersion(bucket));
      for (Replica replica : partition.layout().getTablet(bucket).replicas()) {
        if (!isReached(replica.nodeId())) {
          requireNonNull(nodes.get(replica.nodeId()))
              .putUncheckedVersions(partition.getStoragePartitionId(bucket), version);
        }
      }
    }
  }

  private Partition buildPartition(ObservedPartition observed) {
    Partition partition = observed.partition();
    TabletLayout layout =
        partition
            .layout()
            .mapTablets(
                0,
                tablet ->
                    new Tablet(
                        tablet.id(), Lists.transform(tablet.replicas(), this::demoteIfUnreached)));
    boolean isCreated =
        partition.committedVersion() > Partition.INITIAL_VERSION
            || observed.streamBuckets().allMatch(bucket -> observed.hasMajority(bucket, _ -> true));
    long rowCount =
        observed
            .streamBuckets()
            .mapToObj(observed::findNewestReplica)
            .flatMap(Optional::stream)
            .mapToLong(replica -> replica.info().getRowCount())
            .sum();
    return new Partition(
            partition.id(),
            partition.tableId(),
            partition.definition(),
            layout,
            isCreated,
            partition.committedVersion(),
            partition.visibleVersion(),
            PartitionStatistics.ofRowCount(rowCount))
        .withCounters(partition.committedCounters(), partition.visibleCounters());
  }

  private Replica demoteIfUnreached(Replica replica) {
    return replica.isVoting() && !isReached(replica.nodeId())
        ? replica.withState(ReplicaState.CATCHING_UP)
        : replica;
  }

  /** Repair reads this, so that it removes no replica on which the transaction depends (S9). */
  private StagedReplicas describeStagedReplicas(UnfinishedTransaction transaction) {
    StagedReplicas.Builder staged = StagedReplicas.newBuilder();
    for (ReachedNode node : probe.nodes()) {
      staged
          .addNodeIds(node.id())
          .addIncarnationHashes(
              StagedAcknowledgments.hashIncarnation(node.info().getIncarnationId()));
    }
    for (ObservedPartition observed : target.listPartitions(transaction)) {
      Set<Long> holderIds =
          observed
              .streamUsableReplicas()
              .filter(replica -> replica.hasStaged(transaction.getStatus().getTxnId()))
              .map(replica -> replica.info().getReplicaId())
              .collect(Collectors.toSet());
      TabletLayout layout = observed.partition().layout();
      for (int slot = 0; slot < layout.getSlotCount(); slot++) {
        long replicaId = layout.getReplicaId(slot);
        staged.setReplicaIdLimit(Math.max(staged.getReplicaIdLimit(), replicaId + 1));
        if (!holderIds.contains(replicaId)) {
          staged.addExcludedReplicaIds(replicaId);
        }
      }
    }
    return staged.build();
  }

  private boolean isReached(long nodeId) {
    return !requireNonNull(nodes.get(nodeId)).getStoreId().isEmpty();
  }
}
