package io.yardmaster.rpc.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.hash.HashFunction;
import com.google.common.primitives.Bytes;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.rpc.IoThread;
import io.yardmaster.rpc.PeerTrafficClass;
import java.security.MessageDigest;
import java.security.SecureRandom;

/**
 * Mutual authentication of two coordinators, in which the cluster secret is never sent.
 *
 * <ol>
 *   <li>Client: the greeting, which is {@link #MARKER}, {@link #VERSION}, the thread that should
 *       serve the connection, and a nonce.
 *   <li>Server: a nonce.
 *   <li>Client: its proof, an HMAC of both messages.
 *   <li>Server: its own proof, only if the client's was right.
 * </ol>
 */
final class PeerHandshake {
  /** No Protocol Buffers message starts with this byte, so it tells a greeting from a Hello. */
  static final byte MARKER = 0;

  private static final byte VERSION = 1;
  private static final int VERSION_OFFSET = 1;
  private static final int SERVER_THREAD_OFFSET = 2;
  private static final int NONCE_OFFSET = 3;
  private static final int NONCE_BYTES = 16;
  private static final SecureRandom RANDOM = new SecureRandom();

  /** By their numbers on the wire. Every release takes an unknown number for {@code SHARED}. */
  private static final ImmutableList<IoThread> SERVER_THREADS =
      ImmutableList.of(IoThread.SHARED, IoThread.RAFT, IoThread.MASTER, IoThread.INGEST);

  private final HashFunction clusterMac;
  private final byte[] greeting;
  private final byte[] serverNonce;

  /** The sender of a proof. */
  enum Side {
    CLIENT,
    SERVER
  }

  PeerHandshake(Credentials credentials, byte[] greeting, byte[] serverNonce) {
    if (greeting.length != NONCE_OFFSET + NONCE_BYTES || greeting[VERSION_OFFSET] != VERSION) {
      throw new YardmasterException(
          ErrorCode.NOT_SUPPORTED, "The greeting is not of peer protocol version " + VERSION);
    }
    this.clusterMac = credentials.getClusterMac();
    this.greeting = greeting;
    this.serverNonce = serverNonce;
  }

  static byte[] createGreeting(PeerTrafficClass trafficClass) {
    return Bytes.concat(
        new byte[] {MARKER, VERSION, (byte) SERVER_THREADS.indexOf(trafficClass.getServerThread())},
        createNonce());
  }

  static byte[] createNonce() {
    byte[] nonce = new byte[NONCE_BYTES];
    RANDOM.nextBytes(nonce);
    return nonce;
  }

  static void sendMessage(Channel channel, byte[] message) {
    Sockets.sendFrame(
        channel, Sockets.allocateFrame(channel.alloc(), message.length).writeBytes(message));
  }

  IoThread getServerThread() {
    return Iterables.get(
        SERVER_THREADS, Byte.toUnsignedInt(greeting[SERVER_THREAD_OFFSET]), IoThread.SHARED);
  }

  void sendProof(Channel channel, Side side) {
    sendMessage(channel, computeProof(side));
  }

  void verifyProof(ByteBuf frame, Side side) {
    if (!MessageDigest.isEqual(ByteBufUtil.getBytes(frame), computeProof(side))) {
      throw new YardmasterException(
          ErrorCode.AUTHENTICATION_FAILED, "The peer has another secret in cluster_secret_file");
    }
  }

  private byte[] computeProof(Side side) {
    return clusterMac
        .hashBytes(Bytes.concat(side.name().getBytes(US_ASCII), greeting, serverNonce))
        .asBytes();
  }
}
