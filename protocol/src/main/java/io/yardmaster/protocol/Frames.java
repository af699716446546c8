package io.yardmaster.protocol;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.ProtocolException;
import java.nio.ByteBuffer;

/**
 * The frame format and its limits (rules N1 and N4): a 4-byte big-endian length, then a {@link
 * Frame}. After any exception the stream has no known frame boundary, and must be closed.
 */
public final class Frames {
  public static final int PROTOCOL_VERSION = 1;
  public static final int LENGTH_PREFIX_BYTES = Integer.BYTES;

  /** Like the other frame limits, it excludes the length prefix. */
  public static final int MAX_FRAME_BYTES = 16 << 20;

  public static final int MAX_REPORT_FRAME_BYTES = 64 << 20;
  public static final int MAX_HELLO_FRAME_BYTES = 1 << 10;
  public static final int MAX_VALUE_BYTES = 1 << 20;

  private Frames() {}

  /** Writes {@code frame} with one call to {@code output}, and does not flush. */
  public static void writeFrame(OutputStream output, Frame frame) throws IOException {
    int length = frame.getSerializedSize();
    byte[] bytes = ByteBuffer.allocate(LENGTH_PREFIX_BYTES + length).putInt(length).array();
    frame.writeTo(CodedOutputStream.newInstance(bytes, LENGTH_PREFIX_BYTES, length));
    output.write(bytes);
  }

  /**
   * Reads one frame.
   *
   * @throws EOFException if the stream ends before or inside the frame
   * @throws IOException if the frame is malformed or longer than {@code maxFrameBytes}
   */
  public static Frame readFrame(InputStream input, int maxFrameBytes) throws IOException {
    return readBody(input, readLength(input, maxFrameBytes));
  }

  /** Reads the length prefix alone, so that a caller can reserve memory for the body. */
  public static int readLength(InputStream input, int maxFrameBytes) throws IOException {
    int length = ByteBuffer.wrap(readBytes(input, LENGTH_PREFIX_BYTES)).getInt();
    if (length < 0 || length > maxFrameBytes) {
      throw new ProtocolException(
          "Frame length=%s exceeds maxFrameBytes=%d"
              .formatted(Integer.toUnsignedString(length), maxFrameBytes));
    }
    return length;
  }

  /**
   * Reads the message that follows a length prefix. Its {@code bytes} fields share one buffer, so
   * retaining one of them retains the whole frame.
   */
  public static Frame readBody(InputStream input, int length) throws IOException {
    CodedInputStream decoder =
        UnsafeByteOperations.unsafeWrap(readBytes(input, length)).newCodedInput();
    decoder.enableAliasing(true);
    Frame frame = Frame.parseFrom(decoder);
    decoder.checkLastTagWas(0);
    return frame;
  }

  private static byte[] readBytes(InputStream input, int length) throws IOException {
    byte[] bytes = new byte[length];
    int readBytes = input.readNBytes(bytes, 0, length);
    if (readBytes < length) {
      throw new EOFException("Stream ended after %d of %d bytes".formatted(readBytes, length));
    }
    return bytes;
  }
}
