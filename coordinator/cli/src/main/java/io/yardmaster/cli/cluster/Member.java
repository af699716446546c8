package io.yardmaster.cli.cluster;

import java.nio.file.Path;
import java.util.List;

/** The name, addresses and files of one member of a local cluster. */
public record Member(MemberKind kind, int index, Path clusterDirectory, PortPlan ports) {
  public String name() {
    return kind.formatName(index);
  }

  /** Holds nothing but the member's data, so it can be emptied to imitate a replaced disk. */
  public Path dataDirectory() {
    return clusterDirectory.resolve(name());
  }

  public Path configFile() {
    return clusterDirectory.resolve("conf", name() + ".properties");
  }

  public Path logFile() {
    return clusterDirectory.resolve("logs", name() + ".log");
  }

  Path pidFile() {
    return clusterDirectory.resolve("run", name() + ".pid");
  }

  /** The port on which the member takes calls from other members. */
  public int listenPort() {
    return (kind == MemberKind.COORDINATOR ? ports.rpcPort() : ports.nodePort()) + index;
  }

  public String listenAddress() {
    return formatAddress(listenPort());
  }

  /** The address under which the cluster knows the member. */
  public String address() {
    return formatAddress(listenPort() + ports.proxyOffset());
  }

  /** Returns a client of this member, which must be a coordinator. */
  public CoordinatorClient client() {
    if (kind != MemberKind.COORDINATOR) {
      throw new IllegalStateException(name() + " has no client ports");
    }
    return new CoordinatorClient(
        formatAddress(ports.mysqlPort() + index), formatAddress(ports.httpPort() + index));
  }

  List<Integer> listBoundPorts() {
    return kind == MemberKind.COORDINATOR
        ? List.of(listenPort(), ports.mysqlPort() + index, ports.httpPort() + index)
        : List.of(listenPort());
  }

  private static String formatAddress(int port) {
    return PortPlan.HOST + ":" + port;
  }

  @Override
  public String toString() {
    return name();
  }
}
