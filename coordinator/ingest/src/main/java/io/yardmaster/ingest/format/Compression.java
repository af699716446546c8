package io.yardmaster.ingest.format;

import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.bzip2.BZip2CompressorInputStream;

/** The values of the header {@code compress_type}. */
public enum Compression {
  PLAIN,
  GZ,
  BZ2,
  LZ4,
  DEFLATE;

  /** Returns the most memory that {@link #decompressStream} holds. */
  public long getDecoderBytes() {
    return switch (this) {
      case PLAIN -> 0;
      case GZ, DEFLATE -> 64 * 1024;
      case LZ4 -> 320 * 1024;
      // A byte and an int for each of a block's 900,000 bytes.
      case BZ2 -> 4_600_000;
    };
  }

  /** Accepts a body of zero bytes, which Flink sends for an empty load, and concatenated files. */
  public InputStream decompressStream(InputStream body) throws IOException {
    if (this == PLAIN) {
      return body;
    }
    InputStream input = new BufferedInputStream(body);
    input.mark(1);
    if (input.read() < 0) {
      return input;
    }
    input.reset();
    return switch (this) {
      case PLAIN -> input;
      case GZ -> GzipDecoder.decompressStream(input);
      case BZ2 -> new BZip2CompressorInputStream(input, /* decompressConcatenated= */ true);
      case LZ4 -> new ConcatenatedLz4InputStream(input);
      case DEFLATE -> new ConcatenatedZlibInputStream(input);
    };
  }
}
