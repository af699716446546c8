package io.yardmaster.simulator.node;

import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import io.yardmaster.protocol.CloneReplicaRequest;
import io.yardmaster.protocol.GetReplicasRequest;
import io.yardmaster.protocol.HeartbeatReply;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.NodeInfoOrBuilder;
import io.yardmaster.protocol.PartitionVersion;
import io.yardmaster.protocol.PublishVersionsReply;
import io.yardmaster.protocol.PublishVersionsRequest;
import io.yardmaster.protocol.ReplicaDefinition;
import io.yardmaster.protocol.ReplicaInfo;
import io.yardmaster.protocol.ReplicaKey;
import io.yardmaster.protocol.ReplicaResult;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Request;
import io.yardmaster.protocol.Status;
import io.yardmaster.protocol.TransactionVersions;
import io.yardmaster.protocol.WriteItem;
import io.yardmaster.protocol.WriteRowsRequest;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * One process of a storage node, without time or a network. Each request takes effect at once and
 * is durable. {@link NodeHost} adds clones, reports and the pace of compaction.
 */
public final class NodeModel {
  private static final long DISK_BYTES = 1L << 40;

  private final NodeInfo.Builder info;
  private final int maxRowsetCount;
  private final Map<Long, ReplicaModel> replicasByTablet = new TreeMap<>();
  private final Map<Long, Long> compactionLimits = new HashMap<>();
  private long changeSequence;
  private long compactedRowsetCount;
  private long minFreeBytes = 1;
  private long replicaSizeBytes;
  private int extraRowsetCount;

  /** Starts on an empty disk. */
  public NodeModel(ByteString storeId, ByteString incarnationId, int maxRowsetCount) {
    this(NodeInfo.newBuilder().setStoreId(storeId), incarnationId, maxRowsetCount);
  }

  private NodeModel(NodeInfo.Builder info, ByteString incarnationId, int maxRowsetCount) {
    this.info =
        info.setIncarnationId(incarnationId)
            .setRegistered(false)
            .setDiskTotalBytes(DISK_BYTES)
            .setDiskAvailableBytes(DISK_BYTES);
    this.maxRowsetCount = maxRowsetCount;
  }

  /** Returns a new process on a copy of the disk as it is now. */
  NodeModel restartFromDisk(ByteString incarnationId) {
    NodeModel copy = new NodeModel(info.clone(), incarnationId, maxRowsetCount);
    copy.replicasByTablet.putAll(
        Maps.transformValues(replicasByTablet, ReplicaModel::copyDurableState));
    return copy;
  }

  public Collection<ReplicaModel> getReplicas() {
    return replicasByTablet.values();
  }

  /** O2. */
  public @Nullable ReplicaModel findReplica(long tabletId, long replicaId) {
    ReplicaModel replica = replicasByTablet.get(tabletId);
    return replica != null && replica.getDefinition().getReplicaId() == replicaId ? replica : null;
  }

  public void setDiskFull(boolean full) {
    setDiskUsagePercent(full ? 100 : 0);
  }

  public void setDiskUsagePercent(int percent) {
    info.setDiskAvailableBytes(DISK_BYTES * (100 - percent) / 100);
  }

  /** Sets {@code min_free_bytes} (W4), until a restart. */
  public void setMinFreePercent(int percent) {
    minFreeBytes = DISK_BYTES * percent / 100;
  }

  /** Sets the {@code size_bytes} that each replica reports, until a restart. */
  public void setReplicaSizePercent(int percent) {
    replicaSizeBytes = DISK_BYTES * percent / 100;
  }

  /** Adds to each replica's {@code rowset_count} for writes and listings, until a restart. */
  public void setExtraRowsetCount(int rowsetCount) {
    extraRowsetCount = rowsetCount;
  }

  private boolean isDiskFull() {
    return info.getDiskAvailableBytes() < minFreeBytes;
  }

  NodeInfoOrBuilder getInfo() {
    return info;
  }

  /** Answers {@code request}. An OK to a clone means only that the clone may start. */
  public Reply handleRequest(Request request) {
    Reply.Builder reply = Reply.newBuilder().setStatus(checkRequest(request));
    if (reply.getStatus() == Status.OK) {
      executeRequest(request, reply);
    }
    if (request.hasHeartbeat()) {
      info.setReplicaCount(replicasByTablet.size())
          .setHighestRowsetCount(
              getReplicas().stream().mapToInt(ReplicaModel::getRowsetCount).max().orElse(0));
      reply.setHeartbeat(HeartbeatReply.newBuilder().setNodeInfo(info));
    }
    return reply
        .setEpoch(info.getEpoch())
        .setIncarnationId(info.getIncarnationId())
        .setChangeSequence(++changeSequence)
        .build();
  }

  List<ReplicaInfo> listReplicas(GetReplicasRequest request) {
    return getReplicas().stream()
        .filter(
            replica ->
                request.getAll()
                    || request.getTabletIdsList().contains(replica.getDefinition().getTabletId()))
        .map(
            replica ->
                replica
                    .toInfo(request)
                    .setCompactionLimit(getCompactionLimit(replica))
                    .setSizeBytes(replicaSizeBytes)
                    .setRowsetCount(replica.getRowsetCount() + extraRowsetCount)
                    .build())
        .toList();
  }

  void compactReplicas() {
    for (ReplicaModel replica : getReplicas()) {
      int rowsetCount = replica.getRowsetCount();
      replica.compactRowsets(getCompactionLimit(replica));
      compactedRowsetCount += rowsetCount - replica.getRowsetCount();
    }
  }

  /** H1 to H3, H6 and O1. */
  private Status checkRequest(Request request) {
    boolean inspection = request.hasGetReplicas() || request.hasGetCounters();
    if (!info.getRegistered() && !request.hasHeartbeat() && !inspection) {
      return Status.NOT_REGISTERED;
    }
    if (info.getClusterId() != 0 && request.getClusterId() != info.getClusterId()) {
      return Status.WRONG_CLUSTER;
    }
    if (info.getNodeId() != 0 && request.getNodeId() != info.getNodeId()) {
      return Status.WRONG_NODE;
    }
    if (inspection || request.hasExecuteFragment() || request.hasCancelQuery()) {
      return Status.OK;
    }
    if (request.getEpoch() < info.getEpoch()) {
      return Status.STALE_EPOCH;
    }
    if (!request.hasHeartbeat()) {
      return request.getEpoch() > info.getEpoch() ? Status.FUTURE_EPOCH : Status.OK;
    }
    if (request.getEpoch() == info.getEpoch()
        && !request.getHeartbeat().getMasterAddress().equals(info.getMasterAddress())) {
      return Status.EPOCH_CONFLICT;
    }
    return request.getHeartbeat().getIncarnationId().equals(info.getIncarnationId())
        ? Status.OK
        : Status.NOT_REGISTERED;
  }

  private void executeRequest(Request request, Reply.Builder reply) {
    switch (request.getBodyCase()) {
      case HEARTBEAT ->
          info.setClusterId(request.getClusterId())
              .setNodeId(request.getNodeId())
              .setEpoch(request.getEpoch())
              .setMasterAddress(request.getHeartbeat().getMasterAddress())
              .setRegistered(true);
      case CREATE_REPLICAS ->
          request
              .getCreateReplicas()
              .getReplicasList()
              .forEach(
                  replica -> reply.getCreateReplicasBuilder().addResults(createReplica(replica)));
      case DROP_REPLICAS ->
          request
              .getDropReplicas()
              .getReplicasList()
              .forEach(key -> reply.getDropReplicasBuilder().addResults(dropReplica(key)));
      case WRITE_ROWS ->
          request
              .getWriteRows()
              .getItemsList()
              .forEach(
                  item ->
                      reply
                          .getWriteRowsBuilder()
                          .addResults(writeItem(request.getWriteRows(), item)));
      case ABORT_TRANSACTIONS ->
          getReplicas()
              .forEach(
                  replica ->
                      request
                          .getAbortTransactions()
                          .getTxnIdsList()
                          .forEach(replica::abortTransaction));
      case PUBLISH_VERSIONS ->
          getReplicas()
              .forEach(
                  replica ->
                      publishVersions(
                          replica,
                          request.getPublishVersions(),
                          reply.getPublishVersionsBuilder()));
      case SET_COMPACTION_LIMITS ->
          request.getSetCompactionLimits().getLimitsList().stream()
              .filter(limit -> hasPartition(limit.getPartitionId()))
              .forEach(
                  limit ->
                      compactionLimits.merge(
                          limit.getPartitionId(), limit.getVersion(), Math::max));
      case CLONE_REPLICA -> reply.setStatus(checkClone(request.getCloneReplica()));
      case GET_REPLICAS ->
          reply.getGetReplicasBuilder().addAllReplicas(listReplicas(request.getGetReplicas()));
      case GET_COUNTERS ->
          reply.getGetCountersBuilder().setCompactedRowsetCount(compactedRowsetCount);
      case EXECUTE_FRAGMENT ->
          FragmentModel.executePlan(this, request.getExecuteFragment().getPlan(), reply);
      case CANCEL_QUERY -> {} // A scan ends with its first page.
      default ->
          throw new UnsupportedOperationException("The node model lacks " + request.getBodyCase());
    }
  }

  static Status checkReplica(@Nullable ReplicaModel replica) {
    if (replica == null) {
      return Status.REPLICA_NOT_FOUND;
    }
    return replica.isCorrupt() ? Status.CORRUPT_REPLICA : Status.OK;
  }

  /** C4. */
  private Status checkClone(CloneReplicaRequest command) {
    Status status = checkReplica(findReplica(command.getTabletId(), command.getReplicaId()));
    return status == Status.OK && isDiskFull() ? Status.DISK_FULL : status;
  }

  /** R1. */
  private ReplicaResult createReplica(ReplicaDefinition definition) {
    ReplicaModel replica =
        replicasByTablet.computeIfAbsent(
            definition.getTabletId(), _ -> new ReplicaModel(definition));
    return replica.toResult(
        replica.getDefinition().getReplicaId() == definition.getReplicaId()
            ? Status.OK
            : Status.REPLICA_CONFLICT);
  }

  /** R2. */
  private ReplicaResult dropReplica(ReplicaKey key) {
    if (findReplica(key.getTabletId(), key.getReplicaId()) != null) {
      replicasByTablet.remove(key.getTabletId());
      compactionLimits.keySet().removeIf(partitionId -> !hasPartition(partitionId));
    }
    return createResult(key.getTabletId(), key.getReplicaId(), Status.OK);
  }

  private ReplicaResult writeItem(WriteRowsRequest request, WriteItem item) {
    ReplicaModel replica = findReplica(item.getTabletId(), item.getReplicaId());
    if (replica == null || replica.isCorrupt()) {
      return createResult(item.getTabletId(), item.getReplicaId(), checkReplica(replica));
    }
    Status rowsetStatus =
        replica.getRowsetCount() + extraRowsetCount >= maxRowsetCount
            ? Status.TOO_MANY_VERSIONS
            : Status.OK;
    ReplicaResult result =
        replica.toResult(
            replica.writeItem(request, item, isDiskFull() ? Status.DISK_FULL : rowsetStatus));
    return result.toBuilder().setRowsetCount(result.getRowsetCount() + extraRowsetCount).build();
  }

  private static void publishVersions(
      ReplicaModel replica, PublishVersionsRequest request, PublishVersionsReply.Builder reply) {
    Status firstRefusal = null;
    for (TransactionVersions transaction : request.getTransactionsList()) {
      for (PartitionVersion partition : transaction.getPartitionsList()) {
        if (partition.getPartitionId() == replica.getDefinition().getPartitionId()) {
          Status status = replica.publishVersion(transaction.getTxnId(), partition.getVersion());
          firstRefusal =
              (firstRefusal == null || firstRefusal == Status.OK) ? status : firstRefusal;
        }
      }
    }
    if (firstRefusal != null) {
      reply.addResults(replica.toResult(firstRefusal));
    }
  }

  private boolean hasPartition(long partitionId) {
    return getReplicas().stream()
        .anyMatch(replica -> replica.getDefinition().getPartitionId() == partitionId);
  }

  private long getCompactionLimit(ReplicaModel replica) {
    return compactionLimits.getOrDefault(replica.getDefinition().getPartitionId(), 0L);
  }

  private static ReplicaResult createResult(long tabletId, long replicaId, Status status) {
    return ReplicaResult.newBuilder()
        .setTabletId(tabletId)
        .setReplicaId(replicaId)
        .setStatus(status)
        .build();
  }
}
