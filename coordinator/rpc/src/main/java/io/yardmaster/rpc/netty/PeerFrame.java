package io.yardmaster.rpc.netty;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;

/**
 * A frame between coordinators: an 8-byte call id, a one-byte name length, the name, and the body.
 *
 * @param name in a request the method. In a reply, empty for a result, and otherwise the error
 *     code, with the error message as the body.
 * @param body a view of the received buffer
 */
record PeerFrame(long callId, String name, ByteBuf body) {
  static final int MAX_FRAME_BYTES = 64 << 20;

  /** The error code of any failure other than a {@code YardmasterException}. */
  static final String UNEXPECTED_FAILURE = "REMOTE_FAILURE";

  static PeerFrame decode(ByteBuf frame) {
    long callId = frame.readLong();
    String name = frame.readCharSequence(frame.readUnsignedByte(), US_ASCII).toString();
    return new PeerFrame(callId, name, frame);
  }

  static int computeSize(String name, int bodyBytes) {
    return Long.BYTES + Byte.BYTES + name.length() + bodyBytes;
  }

  static ByteBuf encode(ByteBufAllocator allocator, long callId, String name, MessageLite body) {
    return Sockets.appendMessage(
        encodeHeader(allocator, callId, name, body.getSerializedSize()), body);
  }

  static ByteBuf encode(ByteBufAllocator allocator, long callId, String name, byte[] body) {
    return encodeHeader(allocator, callId, name, body.length).writeBytes(body);
  }

  private static ByteBuf encodeHeader(
      ByteBufAllocator allocator, long callId, String name, int bodyBytes) {
    ByteBuf frame = Sockets.allocateFrame(allocator, computeSize(name, bodyBytes));
    frame.writeLong(callId).writeByte(name.length()).writeCharSequence(name, US_ASCII);
    return frame;
  }
}
