package io.yardmaster.cli.cluster;

/**
 * What a local cluster is created with.
 *
 * @param coordinators the voters; observers share their settings and JVM options
 */
public record ClusterSpec(
    MemberGroup coordinators, int observerCount, MemberGroup nodes, PortPlan ports) {
  public ClusterSpec {
    if (coordinators.count() < 1
        || observerCount < 0
        || coordinators.count() + observerCount > PortPlan.MAX_COORDINATOR_COUNT) {
      throw new ClusterException(
          "Invalid coordinators=%d and observers=%d, expected at least 1 coordinator and at most %d in all"
              .formatted(coordinators.count(), observerCount, PortPlan.MAX_COORDINATOR_COUNT));
    }
    int maxNodeCount = 65_536 - ports.nodePort() - ports.proxyOffset();
    if (nodes.count() < 1 || nodes.count() > maxNodeCount) {
      throw new ClusterException(
          "Invalid nodes=%d, expected 1 to %d".formatted(nodes.count(), maxNodeCount));
    }
  }

  MemberGroup getGroup(MemberKind kind) {
    return switch (kind) {
      case COORDINATOR -> coordinators;
      case STORAGE_NODE -> nodes;
    };
  }
}
