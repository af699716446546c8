package io.yardmaster.adoption.check;

import com.google.common.collect.Lists;
import com.google.common.collect.Multimaps;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.CommitLogFormat;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.JournaledPrecommits;
import io.yardmaster.metadata.Partition;
import io.yardmaster.protocol.ExecuteFragmentRequest;
import io.yardmaster.protocol.Plan;
import io.yardmaster.protocol.PlanNode;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.RowsetInfo;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Reads the {@link CommitLogs} on the nodes. Only a committed transaction is published (S2), so an
 * entry on any replica is true, at whichever version. An adoption keeps none of the logs.
 *
 * <p>A half-published transaction can have its entries in a rowset that no scan reads: a staged
 * one, or one above a gap. With {@code mayPublish}, each replica publishes what it lacks for that.
 */
final class CommitLogReader {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final int MAX_REPLICAS_PER_SCAN = 128;

  /**
   * The txn_ids of the empty rowsets that close gaps descend from here, above all allocated ids.
   */
  private static final long MAX_EMPTY_TXN_ID = Long.MAX_VALUE;

  private final StorageTier tier;
  private final Map<Long, List<StoredReplica>> replicasByLogId;
  private final Set<Long> committedTxnIds = new HashSet<>();
  private final boolean mayPublish;
  private final Map<Long, Long> sharedTxnIdsByPrecommitId = new ConcurrentHashMap<>();
  private final Set<Long> failedNodeIds = ConcurrentHashMap.newKeySet();
  private volatile boolean hasUnreadRowsets;

  private CommitLogReader(
      StorageTier tier, Map<Long, List<StoredReplica>> replicasByLogId, boolean mayPublish) {
    this.tier = tier;
    this.replicasByLogId = replicasByLogId;
    this.mayPublish = mayPublish;
  }

  /** Moves the commit logs out of {@code replicasByPartitionId}. */
  static CommitLogReader extractLogs(
      StorageTier tier, Map<Long, List<StoredReplica>> replicasByPartitionId, boolean mayPublish) {
    return new CommitLogReader(
        tier,
        StoredReplica.extractTable(replicasByPartitionId, CommitLogs.STORAGE_TABLE_ID),
        mayPublish);
  }

  /** Looks for the journaled pre-commits of {@code listed}. Call it once. */
  CommitLogEvidence readEvidence(TargetState listed, int unreachedNodeCount) {
    Set<Long> precommitTxnIds =
        listed.transactions().stream()
            .filter(JournaledPrecommits::isJournaled)
            .map(precommit -> precommit.getStatus().getTxnId())
            .collect(Collectors.toSet());
    Stream.concat(
            listed.partitions().values().stream().flatMap(ObservedPartition::streamUsableReplicas),
            replicasByLogId.values().stream().flatMap(List::stream))
        .flatMap(replica -> replica.info().getRowsetsList().stream())
        .forEach(rowset -> committedTxnIds.add(rowset.getTxnId()));
    if (!precommitTxnIds.isEmpty() && !replicasByLogId.isEmpty()) {
      PlanNode.Scan scan =
          CommitLogFormat.createScan(
              Collections.min(precommitTxnIds), Collections.max(precommitTxnIds) + 1);
      tier.mapNodes(
          "Reading the commit logs",
          Multimaps.index(
                  replicasByLogId.values().stream().flatMap(List::stream).toList(),
                  StoredReplica::node)
              .asMap()
              .entrySet(),
          entry -> readNode(entry.getKey(), entry.getValue(), scan));
    }
    sharedTxnIdsByPrecommitId.keySet().retainAll(precommitTxnIds);
    Map<Long, Integer> replicaCountsByLogId = new HashMap<>();
    replicasByLogId.forEach((id, replicas) -> replicaCountsByLogId.put(id, replicas.size()));
    return new CommitLogEvidence(
        Map.copyOf(sharedTxnIdsByPrecommitId),
        replicaCountsByLogId,
        unreachedNodeCount + failedNodeIds.size(),
        hasUnreadRowsets);
  }

  private ReachedNode readNode(
      ReachedNode node, Collection<StoredReplica> replicas, PlanNode.Scan scan) {
    List<StoredReplica> intactReplicas =
        replicas.stream().filter(replica -> !replica.info().getCorrupt()).toList();
    if (intactReplicas.size() < replicas.size()) {
      failedNodeIds.add(node.id());
    }
    for (List<StoredReplica> batch : Lists.partition(intactReplicas, MAX_REPLICAS_PER_SCAN)) {
      try {
        scanReplicas(node, batch, scan);
      } catch (YardmasterException e) {
        tier.progress().printStep("Cannot read a commit log: %s", e.getMessage());
        failedNodeIds.add(node.id());
      }
    }
    return node;
  }

  private void scanReplicas(ReachedNode node, List<StoredReplica> replicas, PlanNode.Scan scan) {
    Plan.Builder plan = Plan.newBuilder();
    plan.addNodesBuilder().setScan(scan);
    var scanned = plan.addScanReplicasBuilder();
    for (StoredReplica replica : replicas) {
      scanned
          .addTabletIds(replica.info().getTabletId())
          .addReplicaIds(replica.info().getReplicaId())
          .addVersions(completeReplica(replica));
    }
    tier
        .runFragment(
            node,
            ExecuteFragmentRequest.newBuilder().setPlan(plan).setInlineFirstPage(true),
            TIMEOUT)
        .stream()
        .flatMap(batch -> CommitLogFormat.decodeEntries(batch).stream())
        .forEach(
            entry -> sharedTxnIdsByPrecommitId.put(entry.precommitTxnId(), entry.sharedTxnId()));
  }

  /** Returns the version to scan, which has each committed rowset that no other replica shows. */
  private long completeReplica(StoredReplica replica) {
    ReplicaInfo info = replica.info();
    if (info.getStagedTxnIdsCount() == 0 && info.getMaxVersion() == info.getContiguousVersion()) {
      return info.getContiguousVersion();
    }
    List<StoredReplica> peers = replicasByLogId.getOrDefault(info.getPartitionId(), List.of());
    Set<Long> readableTxnIds = listReadableTxnIds(peers);
    List<Long> unreadTxnIds = new ArrayList<>(info.getStagedTxnIdsList());
    unreadTxnIds.removeIf(id -> !committedTxnIds.contains(id) || readableTxnIds.contains(id));
    boolean hasUnreadGap =
        peers.stream()
            .filter(peer -> !peer.info().getCorrupt())
            .allMatch(peer -> peer.info().getContiguousVersion() < info.getMaxVersion());
    if (unreadTxnIds.isEmpty() && !hasUnreadGap) {
      return info.getContiguousVersion();
    }
    if (!mayPublish) {
      hasUnreadRowsets = true;
      return info.getContiguousVersion();
    }
    LongStream.range(info.getContiguousVersion() + 1, info.getMaxVersion())
        .filter(version -> !replica.hasPublished(version))
        .forEach(version -> publishEmptyVersion(replica, version));
    long version = Math.max(Partition.INITIAL_VERSION, info.getMaxVersion());
    for (long txnId : unreadTxnIds) {
      publishVersion(replica, txnId, ++version);
    }
    return version;
  }

  private static Set<Long> listReadableTxnIds(List<StoredReplica> replicas) {
    return replicas.stream()
        .map(StoredReplica::info)
        .filter(info -> !info.getCorrupt())
        .flatMap(
            info ->
                info.getRowsetsList().stream()
                    .filter(rowset -> rowset.getEndVersion() <= info.getContiguousVersion()))
        .map(RowsetInfo::getTxnId)
        .collect(Collectors.toSet());
  }

  private void publishEmptyVersion(StoredReplica replica, long version) {
    long txnId = MAX_EMPTY_TXN_ID - version;
    Request.Builder request = createOrder(replica);
    request
        .getWriteRowsBuilder()
        .setTxnId(txnId)
        .addAllColumns(CommitLogFormat.COLUMNS)
        .addItemsBuilder()
        .setTabletId(replica.info().getTabletId())
        .setReplicaId(replica.info().getReplicaId())
        .setLast(true);
    tier.callNode(replica.node(), request);
    publishVersion(replica, txnId, version);
  }

  /** If the replica refuses, the scan of its new version fails. */
  private void publishVersion(StoredReplica replica, long txnId, long version) {
    Request.Builder request = createOrder(replica);
    request
        .getPublishVersionsBuilder()
        .addTransactionsBuilder()
        .setTxnId(txnId)
        .addPartitionsBuilder()
        .setPartitionId(replica.info().getPartitionId())
        .setVersion(version);
    tier.callNode(replica.node(), request);
  }

  private static Request.Builder createOrder(StoredReplica replica) {
    return Request.newBuilder().setEpoch(replica.node().info().getEpoch());
  }
}
