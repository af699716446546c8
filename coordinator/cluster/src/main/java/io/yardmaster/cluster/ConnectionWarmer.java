package io.yardmaster.cluster;

import io.yardmaster.common.EventLoop;
import io.yardmaster.metadata.proto.StorageNode;
import io.yardmaster.rpc.TrafficClass;
import java.time.Duration;

/**
 * Keeps a coordinator connected to every live node and coordinator. Otherwise a new master would
 * open two connections per node, and a restarted coordinator two more, while loads wait.
 */
public record ConnectionWarmer(ClusterContext cluster, EventLoop loop) {
  private static final Duration INTERVAL = Duration.ofMillis(500);

  public void start() {
    loop.execute(this::openConnections);
  }

  private void openConnections() {
    loop.schedule(INTERVAL, this::openConnections);
    for (StorageNode node : cluster.metadata().getImage().nodes().values()) {
      if (cluster.topology().isAlive(node.getId())) {
        for (TrafficClass trafficClass : TrafficClass.values()) {
          cluster.storageClient().connectToNode(node.getAddress(), trafficClass);
        }
      }
    }
    cluster
        .health()
        .getLiveCoordinators()
        .forEach(peer -> cluster.peerClient().connectToPeer(peer.getRpcAddress()));
  }
}
