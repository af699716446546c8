package io.yardmaster.server.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.yardmaster.statement.security.ScrambleScheme;
import io.yardmaster.statement.session.CharacterSet;
import java.util.HashMap;
import java.util.Map;

/**
 * The credentials in a client's first packet, or in {@code COM_CHANGE_USER}.
 *
 * @param attributes by which the client describes itself, such as {@code program_name}
 */
record HandshakeResponse(
    String user,
    byte[] scramble,
    String database,
    String pluginName,
    CharacterSet characterSet,
    Map<String, String> attributes) {
  /** The flags, the packet limit, the collation and padding. An SSL request has nothing else. */
  static final int FIXED_LENGTH = 32;

  private static final int COLLATION_OFFSET = 8;

  static HandshakeResponse decode(ByteBuf payload, Capabilities capabilities) {
    CharacterSet characterSet =
        CharacterSet.fromCollationId(
            payload.readSlice(FIXED_LENGTH).getUnsignedByte(COLLATION_OFFSET));
    ByteBuf user = WireFormat.readNullTerminated(payload);
    ByteBuf scramble =
        capabilities.contains(Capabilities.PLUGIN_AUTH_LENENC_CLIENT_DATA)
            ? WireFormat.readLengthEncoded(payload)
            : payload.readSlice(payload.readUnsignedByte());
    ByteBuf database =
        capabilities.contains(Capabilities.CONNECT_WITH_DB)
            ? WireFormat.readNullTerminated(payload)
            : Unpooled.EMPTY_BUFFER;
    return decodeFields(
        user,
        scramble,
        database,
        readPluginName(payload, capabilities),
        characterSet,
        readAttributes(payload, capabilities));
  }

  /** {@code currentCharacterSet} stays unless the packet has a collation. */
  static HandshakeResponse decodeChangeUser(
      ByteBuf payload, Capabilities capabilities, CharacterSet currentCharacterSet) {
    ByteBuf user = WireFormat.readNullTerminated(payload);
    ByteBuf scramble = payload.readSlice(payload.readUnsignedByte());
    ByteBuf database = WireFormat.readNullTerminated(payload);
    CharacterSet characterSet =
        payload.isReadable()
            ? CharacterSet.fromCollationId(payload.readUnsignedShortLE())
            : currentCharacterSet;
    return decodeFields(
        user,
        scramble,
        database,
        readPluginName(payload, capabilities),
        characterSet,
        readAttributes(payload, capabilities));
  }

  private static HandshakeResponse decodeFields(
      ByteBuf user,
      ByteBuf scramble,
      ByteBuf database,
      String pluginName,
      CharacterSet characterSet,
      Map<String, String> attributes) {
    return new HandshakeResponse(
        WireFormat.decodeText(user, characterSet),
        ByteBufUtil.getBytes(scramble),
        WireFormat.decodeText(database, characterSet),
        pluginName,
        characterSet,
        attributes);
  }

  /** The attributes are optional, so a login succeeds also if they are malformed. */
  private static Map<String, String> readAttributes(ByteBuf payload, Capabilities capabilities) {
    Map<String, String> attributes = new HashMap<>();
    if (capabilities.contains(Capabilities.CONNECT_ATTRS) && payload.isReadable()) {
      try {
        ByteBuf pairs = WireFormat.readLengthEncoded(payload);
        while (pairs.isReadable()) {
          attributes.put(
              WireFormat.readLengthEncoded(pairs).toString(UTF_8),
              WireFormat.readLengthEncoded(pairs).toString(UTF_8));
        }
      } catch (IndexOutOfBoundsException | ProtocolException _) {
        attributes.clear();
      }
    }
    return attributes;
  }

  private static String readPluginName(ByteBuf payload, Capabilities capabilities) {
    return capabilities.contains(Capabilities.PLUGIN_AUTH)
        ? WireFormat.decodeText(WireFormat.readNullTerminated(payload), CharacterSet.UTF8MB4)
        : ScrambleScheme.NATIVE.getPluginName();
  }
}
