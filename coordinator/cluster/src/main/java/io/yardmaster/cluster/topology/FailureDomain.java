package io.yardmaster.cluster.topology;

import io.yardmaster.metadata.proto.StorageNode;

/**
 * A kind of unit whose nodes can fail together. It reads only the journaled node, so that placement
 * gets the locations of the same image as the replicas.
 */
public enum FailureDomain {
  HOST,

  /** Racks of different zones are distinct, even if they have one tag. */
  RACK,
  ZONE;

  /** Returns the name of the unit that contains {@code node}; empty if it lacks that tag. */
  public String getName(StorageNode node) {
    return switch (this) {
      case HOST -> node.getAddress().substring(0, Math.max(0, findPortSeparator(node)));
      case RACK -> node.getRack().isEmpty() ? "" : node.getZone() + "/" + node.getRack();
      case ZONE -> node.getZone();
    };
  }

  /** Returns whether both nodes are in one unit. A node without that tag shares none. */
  public boolean isShared(StorageNode node, StorageNode other) {
    // Placement compares each candidate node, and getName would allocate.
    return switch (this) {
      case HOST ->
          node.getAddress().regionMatches(0, other.getAddress(), 0, findPortSeparator(node) + 1);
      case RACK ->
          !node.getRack().isEmpty()
              && node.getRack().equals(other.getRack())
              && node.getZone().equals(other.getZone());
      case ZONE -> !node.getZone().isEmpty() && node.getZone().equals(other.getZone());
    };
  }

  private static int findPortSeparator(StorageNode node) {
    return node.getAddress().lastIndexOf(':');
  }
}
