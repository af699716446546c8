package io.yardmaster.benchmark;

import io.yardmaster.benchmark.driver.DelayingProxy;
import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import io.yardmaster.cli.cluster.MemberProcess;
import io.yardmaster.cli.cluster.Polling;
import io.yardmaster.cli.cluster.PortPlan;
import io.yardmaster.testing.NodeProbe;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Delays the replies of a local cluster's nodes. Each node restarts on another port, and a proxy
 * takes the port under which the cluster knows it, so this works with any build.
 */
final class SlowNodes implements AutoCloseable {
  private static final String SETTING_NAME = "listen_address";

  private final DelayingProxy proxy = new DelayingProxy();

  /** Moves the first {@code slowNodeCount} nodes to the ports after those of all nodes. */
  SlowNodes(LocalCluster cluster, int slowNodeCount) throws IOException {
    int nodeCount = cluster.getNodes().size();
    List<Member> nodes = cluster.getNodes().stream().limit(slowNodeCount).toList();
    MemberProcess.terminateAll(nodes.stream().map(cluster::getProcess).toList());
    for (Member node : nodes) {
      int port = node.listenPort() + nodeCount;
      NodeSettings.replaceSetting(node, SETTING_NAME, Optional.of(PortPlan.HOST + ":" + port));
      cluster.startMember(node);
      proxy.forwardPort(node.listenPort(), port);
    }
    for (Member node : nodes) {
      Polling.requireWithin(
          Duration.ofMinutes(1), node + " to answer through its proxy", () -> isAnswering(node));
    }
    cluster.start();
  }

  void setDelay(Duration delay) {
    proxy.setReplyDelay(delay);
  }

  @Override
  public void close() {
    proxy.close();
  }

  private static boolean isAnswering(Member node) {
    try (NodeProbe probe = new NodeProbe(node)) {
      probe.fetchNodeInfo();
      return true;
    } catch (IOException e) {
      return false;
    }
  }
}
