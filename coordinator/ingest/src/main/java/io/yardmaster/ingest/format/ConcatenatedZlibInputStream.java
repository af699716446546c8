package io.yardmaster.ingest.format;

import java.io.IOException;
import java.io.InputStream;
import java.util.zip.InflaterInputStream;

/** Decompresses zlib streams until the input ends. The JDK's class ignores all after the first. */
final class ConcatenatedZlibInputStream extends InflaterInputStream {
  ConcatenatedZlibInputStream(InputStream input) {
    super(input);
  }

  @Override
  public int read(byte[] destination, int offset, int length) throws IOException {
    int byteCount;
    do {
      if (inf.finished() && !startNextStream()) {
        return -1;
      }
      byteCount = super.read(destination, offset, length);
    } while (byteCount < 0 && inf.finished());
    if (inf.needsDictionary()) {
      throw new IOException("the zlib stream needs a preset dictionary");
    }
    return byteCount;
  }

  private boolean startNextStream() throws IOException {
    int remainingCount = inf.getRemaining();
    if (remainingCount == 0) {
      len = in.read(buf);
      remainingCount = len;
    }
    if (remainingCount < 0) {
      return false;
    }
    inf.reset();
    inf.setInput(buf, len - remainingCount, remainingCount);
    return true;
  }
}
