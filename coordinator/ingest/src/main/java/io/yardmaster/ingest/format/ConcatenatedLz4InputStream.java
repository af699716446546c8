package io.yardmaster.ingest.format;

import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.lz4.FramedLZ4CompressorInputStream;
import org.apache.commons.io.EndianUtils;
import org.apache.commons.io.input.ProxyInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Decompresses LZ4 frames until the input ends. By itself, the decoder of Commons Compress reports
 * an end at an empty block and within a truncated frame, and recurses for each empty frame.
 */
final class ConcatenatedLz4InputStream extends InputStream {
  private static final int SKIPPABLE_FRAME_MAGIC = 0x184D2A50;
  private static final int SKIPPABLE_FRAME_MASK = 0xFFFFFFF0;

  private final InputStream input;
  private @Nullable FramedLZ4CompressorInputStream frame;

  /** {@code input} must support {@link InputStream#mark}. */
  ConcatenatedLz4InputStream(InputStream input) {
    this.input = input;
  }

  @Override
  public int read() throws IOException {
    byte[] oneByte = readNBytes(1);
    return oneByte.length == 0 ? -1 : Byte.toUnsignedInt(oneByte[0]);
  }

  @Override
  public int read(byte[] destination, int offset, int length) throws IOException {
    while (true) {
      if (frame == null) {
        frame = openNextFrame();
      }
      if (frame == null) {
        return -1;
      }
      long compressedCount = frame.getCompressedCount();
      int byteCount = frame.read(destination, offset, length);
      if (byteCount >= 0) {
        return byteCount;
      }
      // Only a decoder that has read its end mark consumes no more input.
      if (frame.getCompressedCount() == compressedCount) {
        frame = null;
      }
    }
  }

  private @Nullable FramedLZ4CompressorInputStream openNextFrame() throws IOException {
    while (true) {
      input.mark(Integer.BYTES);
      if (input.read() < 0) {
        return null;
      }
      input.reset();
      if ((EndianUtils.readSwappedInteger(input) & SKIPPABLE_FRAME_MASK) != SKIPPABLE_FRAME_MAGIC) {
        input.reset();
        return new FramedLZ4CompressorInputStream(new FrameInput(input));
      }
      input.skipNBytes(EndianUtils.readSwappedUnsignedInteger(input));
    }
  }

  /** One frame without its empty uncompressed blocks, which the decoder takes for the end mark. */
  private static final class FrameInput extends ProxyInputStream {
    private static final int MIN_HEADER_BYTES = 7;
    private static final int CONTENT_SIZE_FLAG = 0x08;
    private static final int BLOCK_CHECKSUM_FLAG = 0x10;
    private static final int UNCOMPRESSED_BLOCK_FLAG = 0x80000000;
    private static final int END_MARK = 0;

    private final int blockChecksumBytes;
    private long bytesBeforeNextBlock;

    FrameInput(InputStream input) throws IOException {
      super(input);
      input.mark(MIN_HEADER_BYTES);
      input.skipNBytes(Integer.BYTES);
      int flags = input.read();
      input.reset();
      blockChecksumBytes = (flags & BLOCK_CHECKSUM_FLAG) == 0 ? 0 : Integer.BYTES;
      bytesBeforeNextBlock =
          MIN_HEADER_BYTES + ((flags & CONTENT_SIZE_FLAG) == 0 ? 0L : Long.BYTES);
    }

    @Override
    protected void beforeRead(int byteCount) throws IOException {
      while (bytesBeforeNextBlock == 0) {
        in.mark(Integer.BYTES);
        int blockHeader = EndianUtils.readSwappedInteger(in);
        if (blockHeader == UNCOMPRESSED_BLOCK_FLAG) {
          in.skipNBytes(blockChecksumBytes);
        } else {
          in.reset();
          long dataBytes = blockHeader & ~UNCOMPRESSED_BLOCK_FLAG;
          bytesBeforeNextBlock =
              blockHeader == END_MARK
                  ? Long.MAX_VALUE
                  : Integer.BYTES + dataBytes + blockChecksumBytes;
        }
      }
    }

    @Override
    protected void afterRead(int byteCount) throws IOException {
      if (byteCount < 0) {
        throw new EOFException("the LZ4 frame is truncated");
      }
      bytesBeforeNextBlock -= byteCount;
    }
  }
}
