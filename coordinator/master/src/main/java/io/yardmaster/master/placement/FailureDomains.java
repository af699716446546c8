package io.yardmaster.master.placement;

import io.yardmaster.cluster.topology.FailureDomain;
import io.yardmaster.metadata.proto.StorageNode;
import java.util.List;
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
      if (FailureDomain.HOST.isShared(node, other)) {
        penalty += SAME_HOST_PENALTY;
      }
      if (FailureDomain.RACK.isShared(node, other)) {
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
    return Stream.of(FailureDomain.HOST, FailureDomain.RACK)
        .allMatch(
            domain ->
                countDomains(subset, domain, replicationFactor)
                    == countDomains(nodes, domain, replicationFactor));
  }

  /** A node without a rack counts as a rack of its own. */
  private static long countDomains(List<StorageNode> nodes, FailureDomain domain, int maxCount) {
    return nodes.stream()
        .<Object>map(node -> domain.getName(node).isEmpty() ? node : domain.getName(node))
        .distinct()
        .limit(maxCount)
        .count();
  }
}
