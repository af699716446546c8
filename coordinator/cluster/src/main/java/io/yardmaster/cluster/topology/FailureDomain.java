package io.yardmaster.cluster.topology;

import io.yardmaster.metadata.proto.StorageNode;

/**
 * A kind of unit whose nodes can fail together. It reads only the journaled node, so that placement
 * gets the locations of the same image as the replicas.
 */
public enum FailureDomain {
  HOST,
  RACK,

  /** The journal has no zones, so all nodes are in one. */
  ZONE;

  private static final String DEFAULT_ZONE = "default";

  /** Returns the name of the unit that contains {@code node}; empty for a node without a rack. */
  public String getName(StorageNode node) {
    return switch (this) {
      case HOST -> node.getAddress().substring(0, Math.max(0, findPortSeparator(node)));
      case RACK -> node.getRack();
      case ZONE -> DEFAULT_ZONE;
    };
  }

  /** Returns whether both nodes are in one unit. A node without a rack shares none. */
  public boolean isShared(StorageNode node, StorageNode other) {
    if (this == HOST) {
      // Placement compares each candidate node, and a substring would allocate.
      return node.getAddress().regionMatches(0, other.getAddress(), 0, findPortSeparator(node) + 1);
    }
    String name = getName(node);
    return !name.isEmpty() && name.equals(getName(other));
  }

  private static int findPortSeparator(StorageNode node) {
    return node.getAddress().lastIndexOf(':');
  }
}
