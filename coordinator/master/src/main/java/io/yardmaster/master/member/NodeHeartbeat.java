package io.yardmaster.master.member;

import io.yardmaster.cluster.proto.NodeStatus;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.metadata.proto.JournalRecord;
import io.yardmaster.metadata.proto.RegisterNode;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.protocol.HeartbeatRequest;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.Reply;
import io.yardmaster.protocol.Status;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Tells one node the epoch, registers each of its processes (S3), and tracks whether it is alive.
 */
final class NodeHeartbeat {
  private static final Logger logger = LoggerFactory.getLogger(NodeHeartbeat.class);
  private static final Duration RETRY_DELAY = Duration.ofMillis(200);
  private static final int FAILURES_UNTIL_DEAD = 2;

  private final MasterContext masterContext;
  private final long nodeId;
  private final Runnable recoveryListener;
  private final Runnable livenessListener;
  private final AdoptedNodeCheck adoptionCheck;
  private final Duration interval;
  private NodeStatus status;
  private boolean hasAccepted;
  private int failureCount;
  private long lastAcceptedNanos;

  NodeHeartbeat(
      MasterContext masterContext,
      long nodeId,
      Runnable recoveryListener,
      Runnable livenessListener) {
    this.masterContext = masterContext;
    this.nodeId = nodeId;
    this.recoveryListener = recoveryListener;
    this.livenessListener = livenessListener;
    interval = masterContext.getSetting(MasterSettings.HEARTBEAT_INTERVAL);
    lastAcceptedNanos = masterContext.nanoTime();
    // A new master presumes that known nodes are alive, so that a failover refuses no load.
    boolean wasRegistered = !masterContext.getImage().getNode(nodeId).getIncarnationId().isEmpty();
    adoptionCheck = new AdoptedNodeCheck(masterContext, nodeId);
    status =
        NodeStatus.newBuilder()
            .setNodeId(nodeId)
            .setAlive(wasRegistered && !adoptionCheck.isPending())
            .build();
  }

  NodeStatus getStatus() {
    return status;
  }

  boolean isConfirmedAlive() {
    return hasAccepted && status.getAlive();
  }

  boolean isDeadFor(Duration duration) {
    return !status.getAlive() && masterContext.hasElapsed(duration, lastAcceptedNanos);
  }

  /** Shows that the node is alive, and which epoch it obeys, without causing a report. */
  void sendProbe() {
    StorageNode node = masterContext.getImage().nodes().get(nodeId);
    if (node != null) {
      masterContext.probeNode(node, getTimeout(), reply -> handleProbeReply(node, reply));
    }
  }

  /** Returns whether the node may stay in its stored epoch for now. */
  private boolean handleProbeReply(StorageNode node, Reply reply) {
    NodeInfo info = reply.getHeartbeat().getNodeInfo();
    if (reply.getStatus() == Status.STATUS_UNSPECIFIED) {
      failureCount++;
    }
    if (reply.getStatus() != Status.NOT_REGISTERED
        || !info.getRegistered()
        || !info.getIncarnationId().equals(node.getIncarnationId())
        || !isFromThisJournal(reply.getEpoch())
        || adoptionCheck.isPending()) {
      return false;
    }
    recordNodeInfo(info);
    return true;
  }

  /** The master of any other epoch may follow another journal, so it must be fenced first. */
  private boolean isFromThisJournal(long storedEpoch) {
    ClusterState cluster = masterContext.getImage().cluster();
    return storedEpoch > cluster.getEpochOffset()
        && cluster.getSkippedIdsList().stream()
            .allMatch(recovery -> storedEpoch >= recovery.getEpoch());
  }

  void sendHeartbeat() {
    MetadataImage image = masterContext.getImage();
    StorageNode node = image.nodes().get(nodeId);
    if (node == null) {
      return;
    }
    HeartbeatRequest.Builder heartbeat =
        HeartbeatRequest.newBuilder()
            .setIncarnationId(node.getIncarnationId())
            .setMasterAddress(image.cluster().getMasterAddress());
    masterContext.callNode(
        masterContext.newRequest(nodeId).setHeartbeat(heartbeat), getTimeout(), this::handleReply);
  }

  private void handleReply(Reply reply) {
    NodeInfo info = reply.getHeartbeat().getNodeInfo();
    switch (reply.getStatus()) {
      case OK -> {
        if (adoptionCheck.isPending()) {
          // It counts as dead until then, so that its recovery fetches a report.
          failureCount = FAILURES_UNTIL_DEAD;
          adoptionCheck.checkReplicas(() -> recordSuccess(info), this::recordFailure);
        } else {
          recordSuccess(info);
        }
      }
      case NOT_REGISTERED -> registerProcess(info);
      case STATUS_UNSPECIFIED -> recordFailure(reply.getMessage());
      default -> {
        String error = reply.getStatus() + ": " + reply.getMessage() + describeMovedNode(reply);
        // If this master is current, the node belongs to another one and stays unused (S1).
        masterContext.confirmLeadership(
            () ->
                masterContext.raiseAlert(
                    getAlertKey(),
                    image -> image.nodes().containsKey(nodeId),
                    "nodeId=%d refuses this master with %s".formatted(nodeId, error)));
        recordFailure(error);
      }
    }
  }

  /** Returns advice if the process at this node's address has another node's data directory. */
  private String describeMovedNode(Reply reply) {
    Map<Long, StorageNode> nodes = masterContext.getImage().nodes();
    StorageNode node = nodes.get(nodeId);
    StorageNode moved = nodes.get(reply.getHeartbeat().getNodeInfo().getNodeId());
    return reply.getStatus() != Status.WRONG_NODE || node == null || moved == null
        ? ""
        : ". If backend '%1$s' has moved here, run ALTER SYSTEM MODIFY BACKEND '%1$s' HOSTNAME '%2$s'"
            .formatted(moved.getAddress(), node.getAddress());
  }

  private void registerProcess(NodeInfo info) {
    RegisterNode.Builder record =
        RegisterNode.newBuilder()
            .setNodeId(nodeId)
            .setStoreId(info.getStoreId())
            .setIncarnationId(info.getIncarnationId());
    masterContext.propose(
        JournalRecord.newBuilder().setRegisterNode(record),
        outcome -> {
          if (MasterContext.isAccepted(outcome)) {
            sendHeartbeat();
          } else {
            recordFailure(outcome.getErrorMessage());
          }
        });
  }

  private void recordSuccess(NodeInfo info) {
    boolean wasDead = failureCount >= FAILURES_UNTIL_DEAD;
    failureCount = 0;
    recordNodeInfo(info);
    masterContext.schedule(interval, this::sendHeartbeat);
    masterContext.clearAlert(getAlertKey());
    if (wasDead) {
      logger.info("nodeId={} is alive again", nodeId);
      livenessListener.run();
      recoveryListener.run();
    }
  }

  private void recordNodeInfo(NodeInfo info) {
    hasAccepted = true;
    lastAcceptedNanos = masterContext.nanoTime();
    status =
        NodeStatus.newBuilder()
            .setNodeId(nodeId)
            .setAlive(true)
            .setDiskTotalBytes(info.getDiskTotalBytes())
            .setDiskAvailableBytes(info.getDiskAvailableBytes())
            .setReplicaCount(info.getReplicaCount())
            .setHighestRowsetCount(info.getHighestRowsetCount())
            .setStartTimeMillis(info.getStartTimeMillis())
            .setLastHeartbeatMillis(masterContext.currentTimeMillis())
            .build();
  }

  private void recordFailure(String error) {
    failureCount++;
    if (failureCount == FAILURES_UNTIL_DEAD) {
      logger.warn("nodeId={} is dead: {}", nodeId, error);
    }
    if (failureCount >= FAILURES_UNTIL_DEAD) {
      boolean wasDead = !status.getError().isEmpty();
      status = status.toBuilder().setAlive(false).setError(error).build();
      if (!wasDead) {
        livenessListener.run();
      }
    }
    masterContext.schedule(RETRY_DELAY, this::sendHeartbeat);
  }

  private String getAlertKey() {
    return "refusing node " + nodeId;
  }

  private Duration getTimeout() {
    return masterContext.getSetting(MasterSettings.HEARTBEAT_TIMEOUT);
  }
}
