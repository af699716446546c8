package io.yardmaster.ingest.format;

import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** A padded window on a stream. The unread bytes are those from {@link #position} to the limit. */
class InputBuffer {
  private static final int INITIAL_CAPACITY = 1024;
  private static final int STREAMING_CAPACITY = 64 * 1024;
  private static final byte[] NO_BYTES = new byte[Words.PADDING_BYTES];

  byte[] bytes = NO_BYTES;
  int position;
  int limit;

  /** Null once it has ended. */
  private @Nullable InputStream input;

  final void setInput(InputStream input) {
    setContent(new byte[INITIAL_CAPACITY + Words.PADDING_BYTES], 0, 0);
    this.input = input;
  }

  /** Makes a range of a padded array the whole input. The array is not modified. */
  final void setContent(byte[] content, int start, int end) {
    bytes = content;
    position = start;
    limit = end;
    input = null;
  }

  /** Reads more bytes, which may move the unread ones. Returns false at the end of the input. */
  final boolean fillBuffer() throws IOException {
    if (input == null) {
      return false;
    }
    int capacity = bytes.length - Words.PADDING_BYTES;
    if (limit == capacity) {
      boolean grows = position == 0 || capacity < STREAMING_CAPACITY;
      byte[] destination = grows ? new byte[2 * capacity + Words.PADDING_BYTES] : bytes;
      System.arraycopy(bytes, position, destination, 0, limit - position);
      bytes = destination;
      limit -= position;
      position = 0;
    }
    int byteCount = input.read(bytes, limit, bytes.length - Words.PADDING_BYTES - limit);
    if (byteCount < 0) {
      input = null;
      return false;
    }
    limit += byteCount;
    return true;
  }

  /** Returns whether {@code byteCount} unread bytes exist, after reading them if necessary. */
  final boolean requestBytes(int byteCount) throws IOException {
    while (limit - position < byteCount) {
      if (!fillBuffer()) {
        return false;
      }
    }
    return true;
  }
}
