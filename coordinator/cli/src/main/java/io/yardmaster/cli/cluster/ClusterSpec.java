package io.yardmaster.cli.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;

/**
 * What a local cluster is created with.
 *
 * @param coordinators the voters; observers share their settings and JVM options
 * @param zoneCount the zones to which the members of each kind are assigned in turn, or 0
 */
public record ClusterSpec(
    MemberGroup coordinators,
    int observerCount,
    MemberGroup nodes,
    PortPlan ports,
    @JsonInclude(JsonInclude.Include.NON_DEFAULT) int zoneCount) {
  public ClusterSpec {
    if (zoneCount < 0 || zoneCount > nodes.count()) {
      throw new ClusterException(
          "Invalid zones=%d, expected 0 to nodes=%d".formatted(zoneCount, nodes.count()));
    }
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

  public ClusterSpec(
      MemberGroup coordinators, int observerCount, MemberGroup nodes, PortPlan ports) {
    this(coordinators, observerCount, nodes, ports, 0);
  }

  /** Returns the zone of {@code member}; empty in a cluster without zones. */
  public String getZone(Member member) {
    return zoneCount == 0 ? "" : "zone-" + member.index() % zoneCount;
  }

  MemberGroup getGroup(MemberKind kind) {
    return switch (kind) {
      case COORDINATOR -> coordinators;
      case STORAGE_NODE -> nodes;
    };
  }
}
