package io.yardmaster.master;

import com.google.common.collect.Sets;
import io.yardmaster.common.Epochs;
import io.yardmaster.master.context.MasterContext;
import io.yardmaster.master.context.MasterSettings;
import io.yardmaster.metadata.proto.ClusterState;
import io.yardmaster.protocol.HeartbeatRequest;
import io.yardmaster.protocol.NodeInfo;
import io.yardmaster.protocol.Request;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;

/** Asks the nodes what they hold before an epoch begins, until a majority of them has answered. */
final class NodePoll {
  private static final Duration RETRY_DELAY = Duration.ofSeconds(1);

  /** Most nodes may be lost for good, and only a master can drop them. */
  private static final Duration MAJORITY_TIMEOUT = Duration.ofMinutes(1);

  /** Examines a node that has this journal's fence, or a later one. */
  interface Inspector {
    /** Calls {@code callback} with false if the node must be asked again. */
    void inspectNode(long nodeId, NodeInfo node, Consumer<Boolean> callback);
  }

  private final MasterContext masterContext;
  private final Inspector inspector;
  private final Runnable callback;
  private final long startNanos;
  private final Set<Long> answeredNodeIds = new HashSet<>();
  private int pendingCallCount;

  NodePoll(MasterContext masterContext, Inspector inspector, Runnable callback) {
    this.masterContext = masterContext;
    this.inspector = inspector;
    this.callback = callback;
    startNanos = masterContext.nanoTime();
  }

  void pollNodes() {
    Set<Long> nodeIds =
        Sets.difference(masterContext.getImage().nodes().keySet(), answeredNodeIds).immutableCopy();
    if (nodeIds.isEmpty()) {
      callback.run();
      return;
    }
    pendingCallCount = nodeIds.size();
    for (long nodeId : nodeIds) {
      // A node refuses a heartbeat without an epoch, and describes itself (H2).
      masterContext.callNode(
          Request.newBuilder()
              .setNodeId(nodeId)
              .setHeartbeat(HeartbeatRequest.getDefaultInstance()),
          masterContext.getSetting(MasterSettings.HEARTBEAT_TIMEOUT),
          reply -> inspectNode(nodeId, reply.getHeartbeat().getNodeInfo()));
    }
  }

  private void inspectNode(long nodeId, NodeInfo node) {
    ClusterState cluster = masterContext.getImage().cluster();
    if (node.getClusterId() != cluster.getClusterId()) {
      finishCall(nodeId, /* answered= */ false);
    } else if (Epochs.compareFences(node.getEpoch(), cluster.getEpochOffset()) < 0) {
      // The node has missed this journal's fence, so it holds no effect of its entries.
      finishCall(nodeId, /* answered= */ true);
    } else {
      inspector.inspectNode(nodeId, node, answered -> finishCall(nodeId, answered));
    }
  }

  private void finishCall(long nodeId, boolean answered) {
    if (answered) {
      answeredNodeIds.add(nodeId);
    }
    if (--pendingCallCount > 0) {
      return;
    }
    if (answeredNodeIds.size() > masterContext.getImage().nodes().size() / 2
        || masterContext.hasElapsed(MAJORITY_TIMEOUT, startNanos)) {
      callback.run();
    } else {
      masterContext.schedule(RETRY_DELAY, this::pollNodes);
    }
  }
}
