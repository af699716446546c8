package io.yardmaster.cli.cluster;

import java.net.InetAddress;
import java.net.InetSocketAddress;

/**
 * The first port of each service; the member with index {@code i} adds {@code i} to it.
 *
 * @param proxyOffset the distance from an RPC or node port to the port that other members are told
 *     to use. It is 0 unless a test forwards those ports to inject network faults.
 */
public record PortPlan(int httpPort, int rpcPort, int mysqlPort, int nodePort, int proxyOffset) {
  public static final String HOST = "127.0.0.1";
  public static final int MAX_COORDINATOR_COUNT = 20;

  /** The first coordinator and the first node have the default ports of Doris. */
  public static final PortPlan DEFAULT = new PortPlan(8030, 9010, 9030, 9060, 0);

  /** Returns a plan that uses {@link #countPorts} consecutive ports. */
  public static PortPlan fromBasePort(int basePort) {
    if (basePort < 1 || basePort > 64_536) {
      throw new ClusterException("Invalid basePort=%d, expected 1 to 64536".formatted(basePort));
    }
    return new PortPlan(
        basePort,
        basePort + MAX_COORDINATOR_COUNT,
        basePort + 2 * MAX_COORDINATOR_COUNT,
        basePort + countPorts(0),
        0);
  }

  public static InetSocketAddress createSocketAddress(int port) {
    return new InetSocketAddress(InetAddress.ofLiteral(HOST), port);
  }

  public static int countPorts(int nodeCount) {
    return 3 * MAX_COORDINATOR_COUNT + nodeCount;
  }

  public PortPlan withProxyOffset(int offset) {
    return new PortPlan(httpPort, rpcPort, mysqlPort, nodePort, offset);
  }
}
