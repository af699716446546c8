package io.yardmaster.server.mysql;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.yardmaster.statement.security.ScrambleScheme;

/** The credentials in a client's first packet, or in {@code COM_CHANGE_USER}. */
record HandshakeResponse(String user, byte[] scramble, String database, String pluginName) {
  /** The flags, the packet limit, the collation and padding. An SSL request has nothing else. */
  static final int FIXED_LENGTH = 32;

  static HandshakeResponse decode(ByteBuf payload, Capabilities capabilities) {
    payload.skipBytes(FIXED_LENGTH);
    String user = WireFormat.readNullTerminated(payload);
    ByteBuf scramble =
        capabilities.contains(Capabilities.PLUGIN_AUTH_LENENC_CLIENT_DATA)
            ? WireFormat.readLengthEncoded(payload)
            : payload.readSlice(payload.readUnsignedByte());
    String database =
        capabilities.contains(Capabilities.CONNECT_WITH_DB)
            ? WireFormat.readNullTerminated(payload)
            : "";
    return new HandshakeResponse(
        user, ByteBufUtil.getBytes(scramble), database, readPluginName(payload, capabilities));
  }

  static HandshakeResponse decodeChangeUser(ByteBuf payload, Capabilities capabilities) {
    String user = WireFormat.readNullTerminated(payload);
    ByteBuf scramble = payload.readSlice(payload.readUnsignedByte());
    String database = WireFormat.readNullTerminated(payload);
    payload.skipBytes(Math.min(Short.BYTES, payload.readableBytes())); // The optional collation.
    return new HandshakeResponse(
        user, ByteBufUtil.getBytes(scramble), database, readPluginName(payload, capabilities));
  }

  private static String readPluginName(ByteBuf payload, Capabilities capabilities) {
    return capabilities.contains(Capabilities.PLUGIN_AUTH)
        ? WireFormat.readNullTerminated(payload)
        : ScrambleScheme.NATIVE.getPluginName();
  }
}
