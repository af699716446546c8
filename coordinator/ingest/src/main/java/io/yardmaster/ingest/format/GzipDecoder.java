package io.yardmaster.ingest.format;

import java.io.IOException;
import java.io.InputStream;
import org.apache.commons.compress.compressors.gzip.GzipCompressorInputStream;
import org.apache.commons.io.input.ProxyInputStream;

/**
 * Decompresses concatenated gzip members. The JDK's decoder would take a damaged later member for
 * the end of the input, and that of Commons Compress buffers a file name or comment of any length.
 */
final class GzipDecoder {
  /** The longest extra field, and a path. */
  private static final int MAX_HEADER_BYTES = 72 * 1024;

  private GzipDecoder() {}

  /** {@code input} must support {@link InputStream#mark}. */
  static InputStream decompressStream(InputStream input) throws IOException {
    HeaderLimitedInput limited = new HeaderLimitedInput(input);
    return GzipCompressorInputStream.builder()
        .setInputStream(limited)
        .setDecompressConcatenated(true)
        .setOnMemberStart(_ -> limited.isInHeader = false)
        .setOnMemberEnd(_ -> limited.beginHeader())
        .get();
  }

  private static final class HeaderLimitedInput extends ProxyInputStream {
    boolean isInHeader = true;
    private int headerBytes;

    HeaderLimitedInput(InputStream input) {
      super(input);
    }

    void beginHeader() {
      isInHeader = true;
      headerBytes = 0;
    }

    @Override
    protected void afterRead(int byteCount) throws IOException {
      if (isInHeader && byteCount > 0) {
        headerBytes += byteCount;
        if (headerBytes > MAX_HEADER_BYTES) {
          throw new IOException("a gzip header exceeds maxHeaderBytes=" + MAX_HEADER_BYTES);
        }
      }
    }
  }
}
