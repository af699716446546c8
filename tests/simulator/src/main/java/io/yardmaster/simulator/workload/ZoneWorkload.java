package io.yardmaster.simulator.workload;

import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.simulator.cluster.SimulatedCluster;
import io.yardmaster.simulator.node.NodeHost;
import io.yardmaster.simulator.runtime.Host;
import io.yardmaster.simulator.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/** Assigns the nodes of a running cluster to zones, and loses and restores whole zones. */
public final class ZoneWorkload {
  private final Scheduler scheduler;
  private final SimulatedCluster cluster;
  private final Client client;
  private List<NodeHost> lostNodes = List.of();
  private boolean isRunning;

  public ZoneWorkload(Scheduler scheduler, SimulatedCluster cluster) {
    this.scheduler = scheduler;
    this.cluster = cluster;
    client = new Client(scheduler, cluster);
  }

  /** Below feature level 4 the tags are refused, and no zone is lost. */
  public void startFaults() {
    isRunning = true;
    int zoneCount = scheduler.getRandom().nextInt(2, 4);
    List<NodeHost> nodes = List.copyOf(cluster.getNodes());
    for (int index = 0; index < nodes.size(); index++) {
      setZone(nodes.get(index).getAddress(), "zone" + index % zoneCount);
    }
    scheduleLoss(scheduler.drawDuration(500, 3_000));
  }

  public void stopFaults() {
    isRunning = false;
    restoreZone();
  }

  /**
   * Removes the zone of each node that will never return. Such nodes can be most of a zone, which
   * repair then leaves to the operator. Returns one that still has a zone.
   */
  public Optional<String> untagDestroyedNodes() {
    List<String> addresses =
        cluster.getCommittedImage().nodes().values().stream()
            .filter(node -> !node.getZone().isEmpty())
            .map(StorageNode::getAddress)
            .filter(
                address ->
                    cluster.getNodes().stream()
                        .noneMatch(host -> host.getAddress().equals(address)))
            .toList();
    addresses.forEach(address -> setZone(address, ""));
    return addresses.stream().findFirst().map(address -> address + " still has a zone");
  }

  public Optional<String> findUnansweredRequest() {
    return client.findUnansweredRequest();
  }

  private void scheduleLoss(Duration delay) {
    scheduler.schedule(
        delay,
        () -> {
          if (isRunning && lostNodes.isEmpty()) {
            loseZone("zone" + scheduler.getRandom().nextInt(2));
            scheduler.schedule(
                scheduler.drawDuration(1_000, 20_000),
                () -> {
                  restoreZone();
                  scheduleLoss(scheduler.drawDuration(500, 5_000));
                });
          }
        });
  }

  private void loseZone(String zone) {
    List<String> addresses =
        cluster.getCommittedImage().nodes().values().stream()
            .filter(node -> node.getZone().equals(zone))
            .map(StorageNode::getAddress)
            .toList();
    lostNodes =
        cluster.getNodes().stream().filter(node -> addresses.contains(node.getAddress())).toList();
    scheduler.traceEvent("losing the zone of", lostNodes);
    if (lostNodes.size() > 1) {
      scheduler.incrementCounter("fault: ZONE_LOSS");
    }
    lostNodes.forEach(node -> node.getProcess().kill());
  }

  private void restoreZone() {
    lostNodes.stream().filter(cluster.getNodes()::contains).forEach(Host::startIfDead);
    lostNodes = List.of();
  }

  private void setZone(String address, String zone) {
    Command command =
        Command.newBuilder()
            .setModifyNodes(Command.ModifyNodes.newBuilder().addAddresses(address).setZone(zone))
            .build();
    client.sendRequest(
        command, (services, _) -> services.context().master().execute(command), _ -> {}, _ -> {});
  }
}
