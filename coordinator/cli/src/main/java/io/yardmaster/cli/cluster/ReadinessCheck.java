package io.yardmaster.cli.cluster;

import io.yardmaster.cli.cluster.CoordinatorClient.Health;
import java.io.IOException;
import java.net.Socket;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/** Brings a cluster whose processes were started to the point where it serves clients. */
final class ReadinessCheck {
  private final LocalCluster cluster;

  private boolean addedNodes;

  ReadinessCheck(LocalCluster cluster) {
    this.cluster = cluster;
  }

  void waitUntilReady(Duration timeout) {
    addedNodes = false;
    Optional<String> obstacle =
        Polling.waitUntilAbsent(
            timeout,
            () -> {
              cluster.getMembers().forEach(member -> cluster.getProcess(member).requireRunning());
              return findSilentNode().or(this::findUnreadyCoordinator);
            });
    if (obstacle.isPresent()) {
      throw new ClusterException(
          "The cluster is not ready after %d s: %s (see %s)"
              .formatted(
                  timeout.toSeconds(),
                  obstacle.orElseThrow(),
                  cluster.getDirectory().path().resolve("logs")));
    }
  }

  /** Coordinators still count a node as online for a moment after it was killed. */
  private Optional<String> findSilentNode() {
    for (Member node : cluster.getNodes()) {
      try (Socket socket = new Socket()) {
        socket.connect(PortPlan.createSocketAddress(node.listenPort()), 1000);
      } catch (IOException e) {
        return Optional.of(node + " accepts no connection");
      }
    }
    return Optional.empty();
  }

  private Optional<String> findUnreadyCoordinator() {
    Map<Member, Health> health = cluster.fetchHealth();
    Optional<Map.Entry<Member, Health>> master =
        health.entrySet().stream().filter(entry -> entry.getValue().isMaster()).findAny();
    if (master.isEmpty()) {
      return Optional.of("no coordinator is master");
    }
    if (master.get().getValue().nodeCount() == 0) {
      return Optional.of(addNodes(master.get().getKey()));
    }
    // An operator may have dropped some of these nodes, or added nodes that run elsewhere.
    int expectedCount = Math.min(master.get().getValue().nodeCount(), cluster.getNodes().size());
    // A dropped coordinator never becomes ready. In a new cluster, observers have yet to join.
    int droppedCount =
        addedNodes ? 0 : Math.max(0, health.size() - master.get().getValue().coordinatorCount());
    return health.entrySet().stream()
        .filter(entry -> entry.getValue().onlineNodeCount() < expectedCount)
        .skip(droppedCount)
        .map(
            entry ->
                "%s is %s and sees %d of %d nodes online"
                    .formatted(
                        entry.getKey(),
                        entry.getValue().role(),
                        entry.getValue().onlineNodeCount(),
                        expectedCount))
        .findFirst();
  }

  boolean hasAddedNodes() {
    return addedNodes;
  }

  private static String formatAddresses(List<Member> nodes) {
    return nodes.stream().map(Member::address).collect(Collectors.joining("', '", "'", "'"));
  }

  private String addNodes(Member master) {
    addedNodes = true;
    try {
      // One statement adds all nodes, so that an interrupted start leaves none out.
      master.client().executeSql("ALTER SYSTEM ADD BACKEND " + formatAddresses(cluster.getNodes()));
      cluster.getNodes().stream()
          .collect(Collectors.groupingBy(cluster.getDirectory().spec()::getZone))
          .forEach(
              (zone, nodes) -> {
                if (!zone.isEmpty()) {
                  master
                      .client()
                      .executeSql(
                          "ALTER SYSTEM MODIFY BACKEND %s SET ('tag.zone' = '%s')"
                              .formatted(formatAddresses(nodes), zone));
                }
              });
      return "the nodes have not registered";
    } catch (ClusterException e) {
      return String.valueOf(e.getMessage());
    }
  }
}
