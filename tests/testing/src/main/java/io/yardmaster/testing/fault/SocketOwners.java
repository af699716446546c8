package io.yardmaster.testing.fault;

import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * Finds the member at the other end of a loopback connection, through Linux's {@code /proc}. A scan
 * reads every descriptor of every member, so all connections that precede one share it.
 * Thread-safe.
 */
final class SocketOwners {
  private static final List<Path> SOCKET_TABLES =
      List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"));
  private static final Pattern SOCKET_ENTRY =
      Pattern.compile(
          ":(?<localPort>\\p{XDigit}{4}) \\p{XDigit}+:(?<remotePort>\\p{XDigit}{4})"
              + "(?: +\\S+){6} +(?<inode>[1-9]\\d*)");

  private record PortPair(int localPort, int remotePort) {}

  private final LocalCluster cluster;
  private Map<PortPair, Member> ownersByPorts = Map.of();
  private long scanStartNanos = System.nanoTime();

  SocketOwners(LocalCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Returns nothing if no running member holds the other end of {@code socket}, which was accepted
   * before {@code acceptNanos}.
   */
  synchronized Optional<Member> findPeer(Socket socket, long acceptNanos) {
    if (scanStartNanos - acceptNanos <= 0) {
      long startNanos = System.nanoTime();
      ownersByPorts = scanSockets();
      scanStartNanos = startNanos;
    }
    return Optional.ofNullable(
        ownersByPorts.get(new PortPair(socket.getPort(), socket.getLocalPort())));
  }

  private Map<PortPair, Member> scanSockets() {
    Map<Path, PortPair> portsByTarget = readSocketTables();
    Map<PortPair, Member> owners = new HashMap<>();
    for (Member member : cluster.getMembers()) {
      cluster.getProcess(member).findHandle().stream()
          .flatMap(process -> readDescriptorTargets(process.pid()).stream())
          .flatMap(target -> Stream.ofNullable(portsByTarget.get(target)))
          .forEach(ports -> owners.put(ports, member));
    }
    return owners;
  }

  /** Returns the ports of all sockets, by the link target of their descriptors. */
  private static Map<Path, PortPair> readSocketTables() {
    Map<Path, PortPair> portsByTarget = new HashMap<>();
    try {
      for (Path table : SOCKET_TABLES) {
        Matcher entry = SOCKET_ENTRY.matcher(Files.exists(table) ? Files.readString(table) : "");
        while (entry.find()) {
          portsByTarget.put(
              Path.of("socket:[" + entry.group("inode") + "]"),
              new PortPair(
                  Integer.parseInt(entry.group("localPort"), 16),
                  Integer.parseInt(entry.group("remotePort"), 16)));
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return portsByTarget;
  }

  private static List<Path> readDescriptorTargets(long pid) {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      return descriptors.flatMap(descriptor -> readTarget(descriptor).stream()).toList();
    } catch (IOException | UncheckedIOException e) {
      return List.of(); // The process has exited.
    }
  }

  private static Optional<Path> readTarget(Path descriptor) {
    try {
      return Optional.of(Files.readSymbolicLink(descriptor));
    } catch (IOException e) {
      return Optional.empty(); // The descriptor was closed.
    }
  }
}
