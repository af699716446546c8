package io.yardmaster.rpc.netty;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.CompositeByteBuf;
import java.io.OutputStream;

/**
 * Continues a large frame in further buffers. Netty pools none above 1 MiB, so one buffer for the
 * whole frame would be mapped, zeroed and unmapped each time.
 */
final class FrameOutput extends OutputStream {
  static final int MAX_BUFFER_BYTES = 256 << 10;

  private final CompositeByteBuf frame;
  private ByteBuf lastBuffer;

  /** Takes ownership of {@code firstBuffer}. */
  FrameOutput(ByteBuf firstBuffer) {
    frame = firstBuffer.alloc().compositeDirectBuffer(Integer.MAX_VALUE);
    lastBuffer = firstBuffer;
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  public void write(byte[] bytes, int offset, int length) {
    for (int position = offset; position < offset + length; ) {
      if (!lastBuffer.isWritable()) {
        // If this allocation fails, finishFrame still adds lastBuffer only once.
        ByteBuf nextBuffer = frame.alloc().ioBuffer(MAX_BUFFER_BYTES);
        frame.addComponent(/* increaseWriterIndex= */ true, lastBuffer);
        lastBuffer = nextBuffer;
      }
      int byteCount = Math.min(offset + length - position, lastBuffer.writableBytes());
      lastBuffer.writeBytes(bytes, position, byteCount);
      position += byteCount;
    }
  }

  /** Returns all buffers, which the caller must release. Call it once. */
  ByteBuf finishFrame() {
    return frame.addComponent(/* increaseWriterIndex= */ true, lastBuffer);
  }
}
