package io.yardmaster.statement.activity;

import io.yardmaster.statement.proto.NodeLatency;

/** One kind of call to one node. */
record NodePhase(long nodeId, NodeLatency.Phase phase) {
  static NodePhase of(NodeLatency latency) {
    return new NodePhase(latency.getNodeId(), latency.getPhase());
  }

  NodeLatency.Builder createLatency() {
    return NodeLatency.newBuilder().setNodeId(nodeId).setPhase(phase);
  }
}
