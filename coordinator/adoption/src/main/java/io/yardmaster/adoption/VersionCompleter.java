package io.yardmaster.adoption;

import com.google.common.collect.Iterables;
import io.yardmaster.adoption.check.AdoptionPlan;
import io.yardmaster.adoption.check.ObservedCounter;
import io.yardmaster.adoption.check.ObservedPartition;
import io.yardmaster.adoption.check.TargetState.VersionSource;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteRowsRequest;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Publishes the committed versions of a plan, on each replica that has them staged; repair clones
 * them to the others. No other step of an adoption changes the replicas of a table. If it is
 * interrupted, the next recovery finds half-published transactions again, and continues.
 */
final class VersionCompleter {
  private final StorageTier tier;
  private final Map<ReachedNode, List<Request.Builder>> writeRequests = new LinkedHashMap<>();
  private final Map<ReachedNode, List<Request.Builder>> publishRequests = new LinkedHashMap<>();
  private final Set<Long> targetReplicaIds = new HashSet<>();
  private long nextEmptyTxnId;

  VersionCompleter(StorageTier tier, AdoptionPlan plan) {
    this.tier = tier;
    nextEmptyTxnId = plan.getFirstEmptyTxnId();
    for (ObservedPartition observed : plan.target().partitions().values()) {
      for (ObservedCounter counter : observed.listCounters()) {
        plan.target()
            .getVersions(counter)
            .forEach((version, source) -> planRequests(counter, version, source));
      }
    }
  }

  void sendRequests() {
    // An empty version is published only once it is staged everywhere, like any other transaction.
    tier.mapNodes("Staging empty versions", writeRequests.entrySet(), this::sendNodeRequests);
    tier.mapNodes("Completing transactions", publishRequests.entrySet(), this::sendNodeRequests);
  }

  private void planRequests(ObservedCounter counter, long version, VersionSource source) {
    long txnId = source.isEmpty() ? nextEmptyTxnId++ : source.txnId();
    Map<ReachedNode, List<StoredReplica>> replicasByNode =
        counter
            .streamUsableReplicas()
            .filter(replica -> source.isEmpty() || replica.hasStaged(txnId))
            .collect(Collectors.groupingBy(StoredReplica::node));
    replicasByNode.forEach(
        (node, replicas) -> {
          replicas.forEach(replica -> targetReplicaIds.add(replica.info().getReplicaId()));
          if (source.isEmpty()) {
            WriteRowsRequest.Builder write = addRequest(writeRequests, node).getWriteRowsBuilder();
            write.setTxnId(txnId).addAllColumns(counter.observed().table().getKeyColumns());
            replicas.forEach(
                replica ->
                    write
                        .addItemsBuilder()
                        .setTabletId(replica.info().getTabletId())
                        .setReplicaId(replica.info().getReplicaId())
                        .setLast(true));
          }
          addRequest(publishRequests, node)
              .getPublishVersionsBuilder()
              .addTransactionsBuilder()
              .setTxnId(txnId)
              .addPartitionsBuilder()
              .setPartitionId(counter.storagePartitionId())
              .setVersion(version);
        });
  }

  private static Request.Builder addRequest(
      Map<ReachedNode, List<Request.Builder>> requests, ReachedNode node) {
    Request.Builder request = Request.newBuilder().setEpoch(node.info().getEpoch());
    requests.computeIfAbsent(node, _ -> new ArrayList<>()).add(request);
    return request;
  }

  private ReachedNode sendNodeRequests(Map.Entry<ReachedNode, List<Request.Builder>> requests) {
    ReachedNode node = requests.getKey();
    for (Request.Builder request : requests.getValue()) {
      Reply reply = tier.callNode(node, request);
      for (ReplicaResult result :
          Iterables.concat(
              reply.getWriteRows().getResultsList(), reply.getPublishVersions().getResultsList())) {
        // A publish also reaches the partition's corrupt and quarantined replicas, which may
        // refuse.
        if (result.getStatus() != Status.OK && targetReplicaIds.contains(result.getReplicaId())) {
          throw new YardmasterException(
              ErrorCode.REPLICA_UNAVAILABLE,
              "Node %s refused %s for tablet_id=%d with %s: %s"
                  .formatted(
                      node.address(),
                      request.getBodyCase(),
                      result.getTabletId(),
                      result.getStatus(),
                      result.getMessage()));
        }
      }
    }
    return node;
  }
}
