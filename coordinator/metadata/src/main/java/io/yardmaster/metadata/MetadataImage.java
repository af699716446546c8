package io.yardmaster.metadata;

import static java.util.Objects.requireNonNull;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.IdRanges;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.IdBlock;
import io.yardmaster.metadata.proto.Job;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.SkippedIds;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Request;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * All journaled state at one journal index, except finished transactions and their labels.
 *
 * <p>Immutable, so any thread may read it. Consecutive images share what did not change: a commit
 * copies a few map nodes, and leaves {@link #catalog} and every {@link Table} the same objects.
 *
 * @param partitions by id, including recycled ones
 * @param unfinishedTransactions by txn_id
 * @param idBlocks the open ones, by coordinator address
 * @param jobs by id, including finished ones
 */
public record MetadataImage(
    long journalIndex,
    ClusterState cluster,
    PSortedMap<Long, StorageNode> nodes,
    Catalog catalog,
    Accounts accounts,
    PSortedMap<Long, Partition> partitions,
    PSortedMap<Long, UnfinishedTransaction> unfinishedTransactions,
    PSortedMap<String, IdBlock> idBlocks,
    PSortedMap<Long, Job> jobs) {

  /** Stands for the tier of an adoption that has not begun ({@link Feature#AWAITED_ADOPTION}). */
  public static final long AWAITED_CLUSTER_ID = -1;

  public static final MetadataImage EMPTY =
      new MetadataImage(
          0,
          ClusterState.newBuilder()
              .setFirstId(1)
              .setNextId(1)
              .setFirstTxnId(1)
              .setNextTxnId(1)
              .build(),
          TreePMap.empty(),
          Catalog.EMPTY,
          Accounts.EMPTY,
          TreePMap.empty(),
          TreePMap.empty(),
          TreePMap.empty());

  /** Creates an image without jobs. */
  public MetadataImage(
      long journalIndex,
      ClusterState cluster,
      PSortedMap<Long, StorageNode> nodes,
      Catalog catalog,
      Accounts accounts,
      PSortedMap<Long, Partition> partitions,
      PSortedMap<Long, UnfinishedTransaction> unfinishedTransactions,
      PSortedMap<String, IdBlock> idBlocks) {
    this(
        journalIndex,
        cluster,
        nodes,
        catalog,
        accounts,
        partitions,
        unfinishedTransactions,
        idBlocks,
        TreePMap.empty());
  }

  public long epoch() {
    return cluster.getEpoch();
  }

  public int featureLevel() {
    return Math.max(FeatureLevel.LOWEST, cluster.getFeatureLevel());
  }

  /** Returns whether every member of the cluster knows {@code feature} (S14). */
  public boolean supports(Feature feature) {
    return featureLevel() >= feature.getLevel();
  }

  /** Throws {@code NOT_SUPPORTED}, naming {@code operation}, unless {@link #supports} holds. */
  public void requireFeature(Feature feature, String operation) {
    if (!supports(feature)) {
      throw new YardmasterException(
          ErrorCode.NOT_SUPPORTED,
          "%s needs feature level %d, and the cluster is at level %d: upgrade every coordinator, then run ALTER SYSTEM SET FEATURE LEVEL %2$d"
              .formatted(operation, feature.getLevel(), featureLevel()));
    }
  }

  /**
   * Returns whether the cluster may store what a previous coordinator could not take back: it was
   * not adopted, or an operator has run {@code ALTER SYSTEM FINALIZE CUTOVER}.
   */
  public boolean isCutOverFinal() {
    return cluster.getManifestDigest().isEmpty() || cluster.getCutOverFinal();
  }

  /**
   * Throws {@code NOT_SUPPORTED}, naming {@code operation}, unless {@link #isCutOverFinal} holds.
   */
  public void requireFinalCutOver(String operation) {
    if (!isCutOverFinal()) {
      throw new YardmasterException(
          ErrorCode.NOT_SUPPORTED, operation + " needs ALTER SYSTEM FINALIZE CUTOVER first");
    }
  }

  /** Returns whether the catalog is incomplete until {@code adopt run} has ended. */
  public boolean awaitsAdoption() {
    return cluster.getImportingClusterId() != 0;
  }

  /** Throws {@code UNAVAILABLE}, which clients retry, while {@link #awaitsAdoption} holds. */
  public void requireNoPendingAdoption() {
    if (awaitsAdoption()) {
      throw new YardmasterException(
          ErrorCode.UNAVAILABLE,
          "The cluster awaits its adoption. Retry once `yardmaster adopt run` has ended");
    }
  }

  /** Returns whether a new partition may get a version counter for each tablet. */
  public boolean allowsTabletCounters() {
    return supports(Feature.TABLET_COUNTERS) && isCutOverFinal();
  }

  /** Returns a bound above the id of every object in this image and below that of any later one. */
  public long nextId() {
    return cluster.getNextId();
  }

  /** Returns the partition, or throws {@code PARTITION_NOT_FOUND}. */
  public Partition getPartition(long partitionId) {
    Partition partition = partitions.get(partitionId);
    if (partition == null) {
      throw new YardmasterException(
          ErrorCode.PARTITION_NOT_FOUND, "Unknown partitionId=" + partitionId);
    }
    return partition;
  }

  /** Returns whether the partition, or its successor after a rewrite, has not been purged. */
  public boolean hasPartitionOrSuccessor(long partitionId) {
    return partitions.containsKey(catalog.rewrites().resolveId(partitionId));
  }

  /** Returns whether the partition exists, and is neither temporary nor internal. */
  public boolean isRegularPartition(long partitionId) {
    Partition partition = partitions().get(partitionId);
    return partition != null
        && !partition.definition().hasStaging()
        && !Companions.isSegment(partition)
        && !Rewrites.isTarget(partition);
  }

  /** Returns the partition that a node's {@code partition_id} belongs to, or null. */
  public @Nullable Partition findPartitionByStorageId(long storagePartitionId) {
    // The ids of tablets with their own counters directly follow their partition's.
    Map.Entry<Long, Partition> entry = partitions.floorEntry(storagePartitionId);
    if (entry == null) {
      return null;
    }
    Partition partition = entry.getValue();
    long maxOffset = partition.hasTabletCounters() ? partition.layout().getBucketCount() : 0;
    return storagePartitionId - partition.id() <= maxOffset ? partition : null;
  }

  /** Returns the node, or throws {@code OBJECT_NOT_FOUND}. Every node of a layout exists. */
  public StorageNode getNode(long nodeId) {
    StorageNode node = nodes.get(nodeId);
    if (node == null) {
      throw new YardmasterException(ErrorCode.OBJECT_NOT_FOUND, "Unknown nodeId=" + nodeId);
    }
    return node;
  }

  /** Returns the table of a partition of this image, even if either is recycled. */
  public Table getTableOf(Partition partition) {
    if (PrecommitRedoLogs.isRedoLog(partition)) {
      return PrecommitRedoLogs.createTable(partition.layout().getReplicationFactor());
    }
    Table table = requireNonNull(catalog.tables().get(partition.tableId()));
    if (CommitLogs.isCommitLog(partition)) {
      return CommitLogFormat.createTable(table);
    }
    if (Rewrites.isTarget(partition)) {
      return catalog.rewrites().viewTargetTable(table);
    }
    return Companions.isSegment(partition) ? IndexFormat.createTable(table) : table;
  }

  /** Returns whether the nodes have created the replicas of each partition that still exists. */
  public boolean areReplicasCreated(Collection<Long> partitionIds) {
    return partitionIds.stream()
        .map(partitions::get)
        .allMatch(partition -> partition == null || partition.created());
  }

  /**
   * Returns a filter for the partitions that no transaction has used. A pre-committed load has no
   * version yet, but its commit can no longer be refused (S4).
   */
  public Predicate<Partition> createUnusedPartitionFilter() {
    Set<Long> writtenPartitionIds =
        unfinishedTransactions.values().stream()
            .flatMap(transaction -> transaction.getStatus().getPartitionsList().stream())
            .map(PartitionWrite::getPartitionId)
            .collect(Collectors.toSet());
    return partition ->
        partition.committedVersion() == Partition.INITIAL_VERSION
            && !writtenPartitionIds.contains(partition.id());
  }

  /** Returns whether a commit of {@code txnId} could still be accepted (S4). */
  public boolean isIdBlockOpen(long txnId) {
    for (IdBlock block : idBlocks.values()) {
      if (block.getFirstTxnId() <= txnId && txnId < block.getEndTxnId()) {
        return true;
      }
    }
    return false;
  }

  /** Returns whether this journal leased {@code txnId} and has closed its block since (S5). */
  public boolean isIdBlockClosed(long txnId) {
    return cluster.getFirstTxnId() <= txnId
        && txnId < cluster.getNextTxnId()
        && !isIdBlockOpen(txnId)
        && cluster.getSkippedIdsList().stream()
            .noneMatch(ids -> ids.getFirstTxnId() <= txnId && txnId < ids.getEndTxnId());
  }

  /** Returns the range with {@code objectId}, if a forced recovery has passed over it. */
  public Optional<SkippedIds> findSkippedIds(long objectId) {
    return cluster.getSkippedIdsList().stream()
        .filter(ids -> ids.getFirstId() <= objectId && objectId < ids.getEndId())
        .findAny();
  }

  /** Returns a table's {@code nextColumnId}, moved past the ids that a forced recovery forgot. */
  public int skipForgottenColumnIds(int nextColumnId) {
    return cluster.getSkippedIdsCount() == 0
        ? nextColumnId
        : Math.toIntExact(
            IdRanges.COLUMN.advanceToRange(
                cluster.getSkippedIdsList().getLast().getEpoch(), nextColumnId));
  }

  /** Returns whether a layout has the replica that a node describes. */
  public boolean isPlaced(ReplicaInfo replica) {
    Partition partition = findPartitionByStorageId(replica.getPartitionId());
    if (partition == null) {
      return false;
    }
    int bucket = partition.layout().findBucket(replica.getTabletId());
    return bucket >= 0
        && partition.layout().getTablet(bucket).findReplica(replica.getReplicaId()).isPresent();
  }

  /**
   * Returns this image with the nodes of {@code newer}, and with its layouts of those {@code
   * partitionIds} that it still has. Versions stay, and a new replica that lacks one refuses a scan
   * (Q2).
   */
  public MetadataImage withPlacementOf(MetadataImage newer, Collection<Long> partitionIds) {
    PSortedMap<Long, Partition> refreshed = partitions;
    for (long partitionId : partitionIds) {
      Partition current = newer.partitions.get(partitionId);
      if (current != null) {
        refreshed =
            refreshed.plus(partitionId, getPartition(partitionId).withLayout(current.layout()));
      }
    }
    return new MetadataImage(
        journalIndex,
        cluster,
        nodes.plusAll(newer.nodes),
        catalog,
        accounts,
        refreshed,
        unfinishedTransactions,
        idBlocks,
        jobs);
  }

  /** Starts a request to a node, stamped with the cluster id and this image's epoch (O1). */
  public Request.Builder newRequest(long nodeId) {
    return Request.newBuilder()
        .setClusterId(cluster.getClusterId())
        .setNodeId(nodeId)
        .setEpoch(epoch());
  }
}
