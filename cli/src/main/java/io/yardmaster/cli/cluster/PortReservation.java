package io.yardmaster.cli.cluster;

import java.io.IOException;
import java.net.DatagramSocket;
import java.net.ServerSocket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * A range of free loopback ports below the kernel's ephemeral range.
 *
 * <p>A member's ports are unbound before it starts and while it is down, so finding them free does
 * not keep another temporary cluster away. A UDP socket on the first port of each block does: it
 * conflicts with no TCP listener, and the kernel releases it when the holder dies.
 */
public final class PortReservation implements AutoCloseable {
  private static final int FIRST_PORT = 27_000;
  private static final int END_PORT = 32_700;
  private static final int BLOCK_SIZE = 100;

  private final int basePort;
  private final List<DatagramSocket> locks = new ArrayList<>();

  private PortReservation(int basePort) {
    this.basePort = basePort;
  }

  public static PortReservation reservePorts(int portCount) {
    for (int basePort = FIRST_PORT; basePort + portCount <= END_PORT; basePort += BLOCK_SIZE) {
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
            .formatted(portCount, FIRST_PORT, END_PORT));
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
