package io.yardmaster.master.placement;

import io.yardmaster.cluster.topology.FailureDomain;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.List;
import java.util.stream.Stream;

/** Measures how much of a tablet the failure of one host, zone or rack would take. */
public final class FailureDomains {
  // A shared host is worse than any number of shared zones, and a zone than any number of racks.
  private static final int SAME_HOST_PENALTY = 1_000;
  private static final int SAME_ZONE_PENALTY = 30;

  private FailureDomains() {}

  /** Returns 0 if {@code node} shares no host, zone or rack with another of {@code nodes}. */
  public static int getSharingPenalty(StorageNode node, List<StorageNode> nodes) {
    int penalty = 0;
    for (StorageNode other : nodes) {
      if (other.getId() == node.getId()) {
        continue;
      }
      if (FailureDomain.HOST.isShared(node, other)) {
        penalty += SAME_HOST_PENALTY;
      }
      if (FailureDomain.ZONE.isShared(node, other)) {
        penalty += SAME_ZONE_PENALTY;
      }
      if (FailureDomain.RACK.isShared(node, other)) {
        penalty++;
      }
    }
    return penalty;
  }

  /**
   * Returns the number of hosts, of racks and of zones that one tablet can use in {@code nodes}.
   */
  static List<Long> countUsableDomains(List<StorageNode> nodes, int replicationFactor) {
    return Stream.of(FailureDomain.values())
        .map(domain -> countDomains(nodes, domain, replicationFactor))
        .toList();
  }

  /** A node without the tag counts as a domain of its own. */
  static long countDomains(List<StorageNode> nodes, FailureDomain domain, int maxCount) {
    return nodes.stream()
        .<Object>map(node -> domain.getName(node).isEmpty() ? node : domain.getName(node))
        .distinct()
        .limit(maxCount)
        .count();
  }
}
