package io.yardmaster.storagenode.status;

import io.yardmaster.protocol.GetReplicasReply;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.ReportTabletsRequest;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.RowsetInfo;
import io.yardmaster.storagenode.rowset.Rowset;
import io.yardmaster.storagenode.store.DurableState;
import io.yardmaster.storagenode.store.NodeIdentity;
import io.yardmaster.storagenode.store.Replica;
import io.yardmaster.storagenode.store.ReplicaIds;
import io.yardmaster.storagenode.store.Store;
import java.util.LinkedHashSet;
import java.util.List;

/** Describes the durable replicas, for reports and {@code GetReplicas}. Thread-safe. */
public final class ReplicaLister {
  private final Store store;

  public ReplicaLister(Store store) {
    this.store = store;
  }

  public Reply.Builder getReplicas(GetReplicasRequest request) {
    Reply.Builder reply = store.addDurablePosition(Reply.newBuilder());
    DurableState state = store.getDurableState();
    GetReplicasReply.Builder replicas = GetReplicasReply.newBuilder();
    if (request.getAll()) {
      state
          .getReplicas()
          .forEach(replica -> replicas.addReplicas(describeReplica(replica, request)));
    } else {
      for (long tabletId : new LinkedHashSet<>(request.getTabletIdsList())) {
        Replica replica = state.findReplica(tabletId);
        if (replica != null) {
          replicas.addReplicas(describeReplica(replica, request));
        }
      }
    }
    return reply.setGetReplicas(replicas);
  }

  /** Builds the report of T1. {@code identity} must have been read from the durable state. */
  Request createReport(NodeIdentity identity) {
    Reply.Builder listing = getReplicas(GetReplicasRequest.newBuilder().setAll(true).build());
    return Request.newBuilder()
        .setClusterId(identity.clusterId())
        .setNodeId(identity.nodeId())
        .setEpoch(identity.epoch())
        .setReportTablets(
            ReportTabletsRequest.newBuilder()
                .setStoreId(store.getStoreId())
                .setIncarnationId(listing.getIncarnationId())
                .setChangeSequence(listing.getChangeSequence())
                .addAllReplicas(listing.getGetReplicas().getReplicasList()))
        .build();
  }

  private ReplicaInfo describeReplica(Replica replica, GetReplicasRequest request) {
    ReplicaIds ids = replica.getIds();
    List<Rowset> rowsets = replica.getLiveRowsets().asList();
    ReplicaInfo.Builder info =
        ReplicaInfo.newBuilder()
            .setTableId(ids.tableId())
            .setPartitionId(ids.partitionId())
            .setTabletId(ids.tabletId())
            .setReplicaId(ids.replicaId())
            .setContiguousVersion(replica.getContiguousVersion())
            .setMaxVersion(rowsets.getLast().endVersion())
            .setCompactionLimit(store.getLatestState().getCompactionLimit(ids.partitionId()))
            .setRowsetCount(replica.getRowsetCount())
            .setRowCount(Rowset.sumRowCounts(rowsets))
            .setSizeBytes(Rowset.sumSizeBytes(rowsets))
            .setCorrupt(replica.isCorrupt());
    replica.getStagedRowsets().forEach(staged -> info.addStagedTxnIds(staged.txnId()));
    if (request.getIncludeSchema()) {
      info.setSchema(replica.getSchema().definition());
    }
    if (request.getIncludeRowsets()) {
      rowsets.forEach(rowset -> info.addRowsets(describeRowset(rowset)));
    }
    return info.build();
  }

  private static RowsetInfo describeRowset(Rowset rowset) {
    return RowsetInfo.newBuilder()
        .setStartVersion(rowset.startVersion())
        .setEndVersion(rowset.endVersion())
        .setTxnId(rowset.txnId())
        .setRowCount(rowset.getRowCount())
        .setSizeBytes(rowset.getSizeBytes())
        .build();
  }
}
