package io.yardmaster.master.placement;

import io.yardmaster.metadata.proto.StorageNode;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Stream;

/** Measures how much of a tablet one host or rack failure would take. */
public final class FailureDomains {
  /** Sharing a host is worse than any amount of sharing racks. */
  private static final int SAME_HOST_PENALTY = 1_000;

  private FailureDomains() {}

  /** Returns 0 if {@code node} shares no host or rack with another of {@code nodes}. */
  public static int getSharingPenalty(StorageNode node, List<StorageNode> nodes) {
    int penalty = 0;
    for (StorageNode other : nodes) {
      if (other.getId() == node.getId()) {
        continue;
      }
      if (isSameHost(node.getAddress(), other.getAddress())) {
        penalty += SAME_HOST_PENALTY;
      }
      if (!node.getRack().isEmpty() && node.getRack().equals(other.getRack())) {
        penalty++;
      }
    }
    return penalty;
  }

  /**
   * Returns whether {@code subset} has as many hosts and racks as a tablet can use in {@code
   * nodes}.
   */
  static boolean preservesDomains(
      List<StorageNode> subset, List<StorageNode> nodes, int replicationFactor) {
    // A node without a rack shares none.
    return Stream.<Function<StorageNode, Object>>of(
            node -> node.getAddress().substring(0, node.getAddress().lastIndexOf(':') + 1),
            node -> node.getRack().isEmpty() ? node : node.getRack())
        .allMatch(
            getDomain ->
                subset.stream().map(getDomain).distinct().limit(replicationFactor).count()
                    == nodes.stream().map(getDomain).distinct().limit(replicationFactor).count());
  }

  private static boolean isSameHost(String address, String otherAddress) {
    return address.regionMatches(0, otherAddress, 0, address.lastIndexOf(':') + 1);
  }
}
