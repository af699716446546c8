package io.yardmaster.server.mysql;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.yardmaster.statement.security.Authenticator.Login;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.ScrambleScheme;
import io.yardmaster.statement.session.CharacterSet;
import io.yardmaster.statement.session.SystemVariables;
import java.net.InetAddress;
import java.time.Duration;
import java.util.Base64;

/** The connection phase: the greeting, the switch to TLS, and authentication. */
final class Handshake {
  static final Duration TIMEOUT = Duration.ofSeconds(30);

  private static final int PROTOCOL_VERSION = 10;
  private static final int NONCE_LENGTH = 20;
  private static final int NONCE_FIRST_PART_LENGTH = 8;
  private static final int GREETING_RESERVED_LENGTH = 10;
  private static final int AUTH_MORE_DATA = 0x01;
  private static final int AUTH_SWITCH_REQUEST = 0xFE;
  private static final int REQUEST_PUBLIC_KEY = 2;
  private static final int FAST_AUTH_SUCCESS = 3;
  private static final int PERFORM_FULL_AUTHENTICATION = 4;

  private final PacketChannel packets;
  private final ServerResources resources;
  private final InetAddress clientAddress;
  private final byte[] nonce = new byte[NONCE_LENGTH];
  private Capabilities capabilities;
  private boolean encrypted;

  Handshake(PacketChannel packets, ServerResources resources, InetAddress clientAddress) {
    this.packets = packets;
    this.resources = resources;
    this.clientAddress = clientAddress;
    this.capabilities = Capabilities.SERVER.withFlag(Capabilities.SSL, resources.tls().isPresent());
  }

  /** Returns the flags that both sides have, once {@link #greetClient} has returned. */
  Capabilities getCapabilities() {
    return capabilities;
  }

  HandshakeResponse greetClient(int connectionId) {
    generateNonce();
    writeGreeting(connectionId);
    ByteBuf payload = exchangePackets();
    if (negotiateCapabilities(payload).contains(Capabilities.SSL)
        && payload.readableBytes() == HandshakeResponse.FIXED_LENGTH) {
      packets.startTls(resources.tls().orElseThrow());
      encrypted = true;
      payload = exchangePackets();
    }
    capabilities = negotiateCapabilities(payload);
    if (!capabilities.contains(Capabilities.PROTOCOL_41)) {
      throw new ProtocolException(MysqlError.BAD_HANDSHAKE, "The client lacks CLIENT_PROTOCOL_41");
    }
    if (resources.tlsRequired() && !encrypted) {
      throw new ProtocolException(
          MysqlError.SECURE_TRANSPORT_REQUIRED,
          "Connections without TLS are refused: client_tls_required=true");
    }
    return HandshakeResponse.decode(payload, capabilities);
  }

  /** Runs the exchange up to, and without, the final OK packet. */
  Identity authenticateClient(HandshakeResponse response) {
    Login login = resources.authenticator().beginLogin(response.user(), clientAddress).join();
    ScrambleScheme scheme = chooseScheme(login, response.pluginName());
    // A client that starts with another plugin than the greeting's has not used the nonce.
    boolean hasScramble =
        scheme == ScrambleScheme.NATIVE && response.pluginName().equals(scheme.getPluginName());
    byte[] scramble = hasScramble ? response.scramble() : switchScheme(scheme);
    if (!login.canVerifyScramble(scheme) && scramble.length > 0) {
      return login.verifyPassword(requestPassword()).join();
    }
    Identity identity = login.verifyScramble(scheme, nonce, scramble);
    if (scheme == ScrambleScheme.CACHING_SHA2 && scramble.length > 0) {
      packets.beginPacket().writeByte(AUTH_MORE_DATA).writeByte(FAST_AUTH_SUCCESS);
      packets.endPacket();
    }
    return identity;
  }

  /** Follows a client that prefers caching_sha2_password, since MySQL 9 may have no other. */
  private static ScrambleScheme chooseScheme(Login login, String clientPluginName) {
    boolean prefersSha2 =
        clientPluginName.equals(ScrambleScheme.CACHING_SHA2.getPluginName())
            && login.canVerifyScramble(ScrambleScheme.CACHING_SHA2);
    return prefersSha2 || !login.canVerifyScramble(ScrambleScheme.NATIVE)
        ? ScrambleScheme.CACHING_SHA2
        : ScrambleScheme.NATIVE;
  }

  /** Clients read the nonce as a null-terminated ASCII string. */
  private void generateNonce() {
    resources.random().nextBytes(nonce);
    System.arraycopy(Base64.getEncoder().encode(nonce), 0, nonce, 0, NONCE_LENGTH);
  }

  private void writeGreeting(int connectionId) {
    ByteBuf output = packets.beginPacket().writeByte(PROTOCOL_VERSION);
    WireFormat.writeNullTerminated(output, SystemVariables.SERVER_VERSION);
    output
        .writeIntLE(connectionId)
        .writeBytes(nonce, 0, NONCE_FIRST_PART_LENGTH)
        .writeByte(0)
        .writeShortLE(capabilities.flags())
        .writeByte(CharacterSet.UTF8MB4.getCollationId())
        .writeShortLE(ResponseWriter.STATUS_AUTOCOMMIT)
        .writeShortLE(capabilities.flags() >>> Short.SIZE)
        .writeByte(NONCE_LENGTH + 1)
        .writeZero(GREETING_RESERVED_LENGTH)
        .writeBytes(nonce, NONCE_FIRST_PART_LENGTH, NONCE_LENGTH - NONCE_FIRST_PART_LENGTH)
        .writeByte(0);
    WireFormat.writeNullTerminated(output, ScrambleScheme.NATIVE.getPluginName());
    packets.endPacket();
  }

  private byte[] switchScheme(ScrambleScheme scheme) {
    ByteBuf output = packets.beginPacket().writeByte(AUTH_SWITCH_REQUEST);
    WireFormat.writeNullTerminated(output, scheme.getPluginName());
    output.writeBytes(nonce).writeByte(0);
    packets.endPacket();
    ByteBuf scramble = exchangePackets();
    // Some clients send one zero byte for an empty password.
    return isSingleByte(scramble, 0) ? new byte[0] : ByteBufUtil.getBytes(scramble);
  }

  private String requestPassword() {
    packets.beginPacket().writeByte(AUTH_MORE_DATA).writeByte(PERFORM_FULL_AUTHENTICATION);
    packets.endPacket();
    ByteBuf payload = exchangePackets();
    if (encrypted) {
      return WireFormat.decodeText(WireFormat.readNullTerminated(payload), CharacterSet.UTF8MB4);
    }
    if (isSingleByte(payload, REQUEST_PUBLIC_KEY)) {
      packets
          .beginPacket()
          .writeByte(AUTH_MORE_DATA)
          .writeCharSequence(resources.passwordKeyPair().encodePublicKey(), UTF_8);
      packets.endPacket();
      payload = exchangePackets();
    }
    return resources.passwordKeyPair().decryptPassword(ByteBufUtil.getBytes(payload), nonce);
  }

  private static boolean isSingleByte(ByteBuf payload, int value) {
    return payload.readableBytes() == 1 && payload.getByte(payload.readerIndex()) == value;
  }

  private ByteBuf exchangePackets() {
    packets.flushPackets();
    return packets.readPacket(Packet.MAX_HANDSHAKE_LENGTH, TIMEOUT);
  }

  private Capabilities negotiateCapabilities(ByteBuf payload) {
    return new Capabilities(capabilities.flags() & payload.getIntLE(payload.readerIndex()));
  }
}
