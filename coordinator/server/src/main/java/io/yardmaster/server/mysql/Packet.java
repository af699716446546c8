package io.yardmaster.server.mysql;

import io.yardmaster.statement.session.SystemVariables;

/** The framing of packets: a 3-byte payload length, a sequence id and the payload. */
final class Packet {
  static final int HEADER_LENGTH = 4;

  /** A payload of this length is continued in the next packet. */
  static final int CONTINUED_LENGTH = 0xFFFFFF;

  /** The limit on a client's packets, which therefore never need a continuation. */
  static final int MAX_COMMAND_LENGTH = SystemVariables.MAX_ALLOWED_PACKET;

  static final int MAX_HANDSHAKE_LENGTH = 16 << 10;

  private Packet() {}
}
