package io.yardmaster.adoption;

import com.google.common.collect.Iterables;
import com.google.common.collect.Lists;
import io.yardmaster.adoption.check.AdoptionPlan;
import io.yardmaster.adoption.check.ObservedCounter;
import io.yardmaster.adoption.check.ObservedPartition;
import io.yardmaster.adoption.check.TargetState.VersionSource;
import io.yardmaster.adoption.tier.ReachedNode;
import io.yardmaster.adoption.tier.StorageTier;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.WriteRowsRequest;
import io.yardmaster.statement.support.Tables;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Publishes the versions that recovery derived, on each replica that has them staged; repair clones
 * them to the others. This is the only step of an adoption that changes replicas. If it is
 * interrupted, the next recovery finds half-published transactions again, and continues.
 */
final class VersionCompleter {
  private final StorageTier tier;
  private final Map<ReachedNode, List<Request.Builder>> writeOrders = new LinkedHashMap<>();
  private final Map<ReachedNode, List<Request.Builder>> publishOrders = new LinkedHashMap<>();
  private final Set<Long> orderedReplicaIds = new HashSet<>();
  private long nextFillerTxnId;

  VersionCompleter(StorageTier tier, AdoptionPlan plan) {
    this.tier = tier;
    nextFillerTxnId = plan.getFirstFillerTxnId();
    for (ObservedPartition observed : plan.target().partitions().values()) {
      for (ObservedCounter counter : observed.listCounters()) {
        plan.target()
            .getVersions(counter)
            .forEach((version, source) -> planOrders(counter, version, source));
      }
    }
  }

  void sendOrders() {
    // A filler is published only once it is staged everywhere, like any other transaction.
    tier.mapNodes("Staging empty versions", writeOrders.entrySet(), this::sendNodeOrders);
    tier.mapNodes("Completing transactions", publishOrders.entrySet(), this::sendNodeOrders);
  }

  private void planOrders(ObservedCounter counter, long version, VersionSource source) {
    long txnId = source.isFiller() ? nextFillerTxnId++ : source.txnId();
    Map<ReachedNode, List<StoredReplica>> replicasByNode =
        counter
            .streamUsableReplicas()
            .filter(replica -> source.isFiller() || replica.hasStaged(txnId))
            .collect(Collectors.groupingBy(StoredReplica::node));
    replicasByNode.forEach(
        (node, replicas) -> {
          replicas.forEach(replica -> orderedReplicaIds.add(replica.info().getReplicaId()));
          if (source.isFiller()) {
            WriteRowsRequest.Builder write = addOrder(writeOrders, node).getWriteRowsBuilder();
            write
                .setTxnId(txnId)
                .addAllColumns(
                    Lists.transform(
                        Tables.getKeyColumns(counter.observed().table().definition()),
                        ColumnDefinition::getColumn));
            replicas.forEach(
                replica ->
                    write
                        .addItemsBuilder()
                        .setTabletId(replica.info().getTabletId())
                        .setReplicaId(replica.info().getReplicaId())
                        .setLast(true));
          }
          addOrder(publishOrders, node)
              .getPublishVersionsBuilder()
              .addTransactionsBuilder()
              .setTxnId(txnId)
              .addPartitionsBuilder()
              .setPartitionId(counter.storagePartitionId())
              .setVersion(version);
        });
  }

  private static Request.Builder addOrder(
      Map<ReachedNode, List<Request.Builder>> orders, ReachedNode node) {
    Request.Builder order = Request.newBuilder().setEpoch(node.info().getEpoch());
    orders.computeIfAbsent(node, _ -> new ArrayList<>()).add(order);
    return order;
  }

  private ReachedNode sendNodeOrders(Map.Entry<ReachedNode, List<Request.Builder>> orders) {
    ReachedNode node = orders.getKey();
    for (Request.Builder order : orders.getValue()) {
      Reply reply = tier.callNode(node, order);
      for (ReplicaResult result :
          Iterables.concat(
              reply.getWriteRows().getResultsList(), reply.getPublishVersions().getResultsList())) {
        // A publish also reaches the partition's corrupt and quarantined replicas, which may
        // refuse.
        if (result.getStatus() != Status.OK && orderedReplicaIds.contains(result.getReplicaId())) {
          throw new YardmasterException(
              ErrorCode.REPLICA_UNAVAILABLE,
              "Node %s refused %s for tablet_id=%d with %s: %s"
                  .formatted(
                      node.address(),
                      order.getBodyCase(),
                      result.getTabletId(),
                      result.getStatus(),
                      result.getMessage()));
        }
      }
    }
    return node;
  }
}
