package io.yardmaster.server.mysql;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.handler.ssl.SslContext;
import io.yardmaster.admission.TextMemory;
import io.yardmaster.common.YardmasterException;
import java.time.Duration;
import java.util.function.ObjIntConsumer;

/** Blocking packet input and output for one connection's thread. */
final class PacketChannel implements AutoCloseable {
  private static final int FLUSH_THRESHOLD_BYTES = 32 << 10;

  /** A longer write ends with a wide row, which is reserved only until its query continues. */
  private static final int MAX_UNAWAITED_WRITE_BYTES = 2 * FLUSH_THRESHOLD_BYTES;

  private static final int INITIAL_BUFFER_BYTES = 1 << 10;
  private static final Duration PAYLOAD_TIMEOUT = Duration.ofSeconds(30);

  private final Channel channel;
  private final ChannelInput input;
  private final TextMemory commandMemory;
  private Duration writeTimeout = PAYLOAD_TIMEOUT;
  private ChannelFuture lastWrite;
  private ByteBuf output = Unpooled.buffer(INITIAL_BUFFER_BYTES);
  private int packetStart;
  private int sequenceId;
  private int maxPreparedLength;

  PacketChannel(Channel channel, TextMemory commandMemory) {
    this.channel = channel;
    this.input = new ChannelInput(channel);
    this.commandMemory = commandMemory;
    this.lastWrite = channel.newSucceededFuture();
    channel.pipeline().addLast(input);
  }

  TextMemory getCommandMemory() {
    return commandMemory;
  }

  /** A long packet may execute a prepared statement, whose text then needs memory too. */
  void setMaxPreparedLength(int length) {
    maxPreparedLength = length;
  }

  void setWriteTimeout(Duration timeout) {
    writeTimeout = timeout;
  }

  void startTls(SslContext tls) {
    input.startTls(tls);
  }

  /**
   * Returns the next payload, whose memory stays reserved until the next call. A refused packet is
   * consumed, because clients read the error only after they have sent all of it.
   */
  ByteBuf readPacket(int maxLength, Duration idleTimeout) {
    commandMemory.close();
    int length = readHeader(idleTimeout);
    try {
      admitPayload(length, maxLength);
    } catch (ProtocolException | YardmasterException e) {
      skipPayload(length);
      throw e;
    }
    return input.readBytes(length, PAYLOAD_TIMEOUT);
  }

  /**
   * Returns the buffer for a packet's payload, which is discarded unless {@link #endPacket}
   * follows.
   */
  ByteBuf beginPacket() {
    return output.writerIndex(packetStart).writeInt(0);
  }

  /** Blocks while the client is behind, which is the back-pressure on a result. */
  void endPacket() {
    int length = output.writerIndex() - packetStart - Packet.HEADER_LENGTH;
    if (length < Packet.CONTINUED_LENGTH) {
      output.setIntLE(packetStart, length | (sequenceId++ << 24));
    } else {
      splitPacket(length);
    }
    packetStart = output.writerIndex();
    if (packetStart >= FLUSH_THRESHOLD_BYTES) {
      flushPackets();
    }
  }

  /**
   * Sends a payload of {@code length} bytes without buffering all of it. {@code source} appends a
   * given number of its next bytes to a buffer.
   */
  void streamPacket(int length, ObjIntConsumer<ByteBuf> source) {
    if (length <= FLUSH_THRESHOLD_BYTES) {
      source.accept(beginPacket(), length);
      endPacket();
      return;
    }
    int remainingLength = length;
    int partLength;
    try {
      do {
        partLength = Math.min(remainingLength, Packet.CONTINUED_LENGTH);
        remainingLength -= partLength;
        output.writerIndex(packetStart).writeMediumLE(partLength).writeByte(sequenceId++);
        for (int offset = 0; offset < partLength; offset += FLUSH_THRESHOLD_BYTES) {
          source.accept(output, Math.min(FLUSH_THRESHOLD_BYTES, partLength - offset));
          flushPackets();
        }
        packetStart = output.writerIndex();
      } while (partLength == Packet.CONTINUED_LENGTH);
    } catch (RuntimeException e) {
      // The client would read an error packet as the rest of this payload.
      channel.close();
      throw e;
    }
  }

  void flushPackets() {
    if (!output.isReadable()) {
      return;
    }
    awaitLastWrite();
    boolean isLong = output.readableBytes() > MAX_UNAWAITED_WRITE_BYTES;
    // A full buffer is followed by another, which should not have to grow by copying.
    int capacity =
        output.writerIndex() < FLUSH_THRESHOLD_BYTES
            ? INITIAL_BUFFER_BYTES
            : FLUSH_THRESHOLD_BYTES + INITIAL_BUFFER_BYTES;
    lastWrite = channel.writeAndFlush(output);
    output = Unpooled.buffer(capacity);
    packetStart = 0;
    if (isLong) {
      awaitLastWrite();
    }
  }

  private void awaitLastWrite() {
    if (!lastWrite.awaitUninterruptibly(writeTimeout.toMillis()) || !lastWrite.isSuccess()) {
      channel.close();
      throw new ConnectionClosedException("the client does not read");
    }
  }

  @Override
  public void close() {
    commandMemory.close();
    // Closing discards what the socket has not taken yet.
    lastWrite.awaitUninterruptibly(writeTimeout.toMillis());
    channel.close();
  }

  private int readHeader(Duration timeout) {
    ByteBuf header = input.readBytes(Packet.HEADER_LENGTH, timeout);
    int length = header.readUnsignedMediumLE();
    sequenceId = header.readUnsignedByte() + 1;
    return length;
  }

  private void admitPayload(int length, int maxLength) {
    if (length > maxLength) {
      throw new ProtocolException(
          MysqlError.PACKET_TOO_LARGE,
          "The packet exceeds the limit of %d bytes".formatted(maxLength));
    }
    if (TextMemory.needsReservation(length)) {
      commandMemory.reserveText(length + maxPreparedLength);
    }
  }

  private void skipPayload(int firstLength) {
    int length = firstLength;
    while (length == Packet.CONTINUED_LENGTH) {
      input.skipBytes(length, PAYLOAD_TIMEOUT);
      length = readHeader(PAYLOAD_TIMEOUT);
    }
    input.skipBytes(length, PAYLOAD_TIMEOUT);
  }

  private void splitPacket(int length) {
    ByteBuf payload = output.copy(packetStart + Packet.HEADER_LENGTH, length);
    output.writerIndex(packetStart);
    int partLength;
    do {
      partLength = Math.min(payload.readableBytes(), Packet.CONTINUED_LENGTH);
      output.writeMediumLE(partLength).writeByte(sequenceId++).writeBytes(payload, partLength);
    } while (partLength == Packet.CONTINUED_LENGTH);
  }
}
