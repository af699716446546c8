package io.yardmaster.storagenode.rpc;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;

/** An input stream over a buffer that the subclass refills. */
public abstract class BufferedStream extends InputStream {
  /**
   * Returns a buffer with the next bytes, which has none remaining only at the end of the stream.
   */
  protected abstract ByteBuffer fillBuffer() throws IOException;

  @Override
  public final int read() throws IOException {
    ByteBuffer buffer = fillBuffer();
    return buffer.hasRemaining() ? Byte.toUnsignedInt(buffer.get()) : -1;
  }

  @Override
  public final int read(byte[] bytes, int offset, int length) throws IOException {
    if (length == 0) {
      return 0;
    }
    ByteBuffer buffer = fillBuffer();
    int byteCount = Math.min(length, buffer.remaining());
    buffer.get(bytes, offset, byteCount);
    return byteCount == 0 ? -1 : byteCount;
  }
}
