package io.yardmaster.adoption.tier;

import io.yardmaster.protocol.NodeInfo;

/** A node that answered, and that belongs to a cluster. */
public record ReachedNode(String address, NodeInfo info) {
  public long id() {
    return info.getNodeId();
  }
}
