package io.yardmaster.testing.fault;

import io.yardmaster.cli.cluster.LocalCluster;
import io.yardmaster.cli.cluster.Member;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Finds the member at the other end of a loopback connection, through Linux's {@code /proc}. */
final class SocketOwners {
  private SocketOwners() {}

  /** Returns nothing if no running member holds the other end of {@code socket}. */
  static Optional<Member> findPeer(LocalCluster cluster, Socket socket) {
    return findInode(socket.getPort(), socket.getLocalPort())
        .map(inode -> Path.of("socket:[" + inode + "]"))
        .flatMap(
            target ->
                cluster.getMembers().stream()
                    .filter(
                        member ->
                            cluster
                                .getProcess(member)
                                .findHandle()
                                .filter(process -> hasDescriptor(process.pid(), target))
                                .isPresent())
                    .findFirst());
  }

  private static Optional<String> findInode(int localPort, int remotePort) {
    Pattern entry =
        Pattern.compile(
            ":%04X \\p{XDigit}+:%04X(?: +\\S+){6} +([1-9]\\d*)".formatted(localPort, remotePort));
    try {
      for (Path table : List.of(Path.of("/proc/net/tcp6"), Path.of("/proc/net/tcp"))) {
        Matcher matcher = entry.matcher(Files.exists(table) ? Files.readString(table) : "");
        if (matcher.find()) {
          return Optional.of(matcher.group(1));
        }
      }
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static boolean hasDescriptor(long pid, Path target) {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc/" + pid + "/fd"))) {
      return descriptors.anyMatch(descriptor -> isLinkTo(descriptor, target));
    } catch (IOException | UncheckedIOException e) {
      return false; // The process has exited.
    }
  }

  private static boolean isLinkTo(Path descriptor, Path target) {
    try {
      return Files.readSymbolicLink(descriptor).equals(target);
    } catch (IOException e) {
      return false; // The descriptor was closed.
    }
  }
}
