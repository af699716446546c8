package io.yardmaster.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.net.SocketException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Scanner;
import java.util.stream.IntStream;

/**
 * A range of free loopback ports below the kernel's ephemeral range.
 *
 * <p>A member's ports are unbound before it starts and while it is down, so finding them free does
 * not keep another temporary cluster away. A UDP socket on the first port of each block does: it
 * conflicts with no TCP listener, and the kernel releases it when the holder dies.
 */
public final class PortReservation implements AutoCloseable {
  private static final int DEFAULT_FIRST_EPHEMERAL_PORT = 32_768;
  private static final int BLOCK_COUNT = 57;
  private static final int BLOCK_SIZE = 100;

  private final int basePort;
  private final List<DatagramSocket> locks = new ArrayList<>();

  private PortReservation(int basePort) {
    this.basePort = basePort;
  }

  public static PortReservation reservePorts(int portCount) {
    int endPort = readFirstEphemeralPort() / BLOCK_SIZE * BLOCK_SIZE;
    int firstPort = endPort - BLOCK_COUNT * BLOCK_SIZE;
    for (int basePort = firstPort; basePort + portCount <= endPort; basePort += BLOCK_SIZE) {
      PortReservation reservation = new PortReservation(basePort);
      if (reservation.lockBlocks(portCount)
          && IntStream.range(basePort, basePort + portCount)
              .allMatch(PortReservation::isPortFree)) {
        return reservation;
      }
      reservation.close();
    }
    throw new ClusterException(
        "Found no %d consecutive free ports between %d and %d"
            .formatted(portCount, firstPort, endPort));
  }

  /** Ignores a range that starts so low that no unprivileged blocks fit below it. */
  private static int readFirstEphemeralPort() {
    try (Scanner range = new Scanner(Path.of("/proc/sys/net/ipv4/ip_local_port_range"), UTF_8)) {
      int port = range.nextInt();
      return port >= 2 * BLOCK_COUNT * BLOCK_SIZE ? port : DEFAULT_FIRST_EPHEMERAL_PORT;
    } catch (IOException e) {
      return DEFAULT_FIRST_EPHEMERAL_PORT;
    }
  }

  static boolean isPortFree(int port) {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(PortPlan.createSocketAddress(port));
      return true;
    } catch (IOException e) {
      return false;
    }
  }

  private boolean lockBlocks(int portCount) {
    try {
      for (int offset = 0; offset < portCount; offset += BLOCK_SIZE) {
        locks.add(new DatagramSocket(PortPlan.createSocketAddress(basePort + offset)));
      }
      return true;
    } catch (SocketException e) {
      return false;
    }
  }

  public int getBasePort() {
    return basePort;
  }

  @Override
  public void close() {
    locks.forEach(DatagramSocket::close);
  }
}
