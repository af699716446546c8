package io.yardmaster.ingest.format;

import java.io.IOException;
import java.io.InputStream;
import org.jspecify.annotations.Nullable;

/** A padded window on a stream. The unread bytes are those from {@link #position} to the limit. */
class InputBuffer {
  private static final int INITIAL_CAPACITY = 1024;
  static final int STREAMING_CAPACITY = 64 * 1024;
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

  final void dropInput() {
    setContent(NO_BYTES, 0, 0);
  }

  /** Reads more bytes, which may move the unread ones. Returns false at the end of the input. */
  final boolean fillBuffer() throws IOException {
    if (input == null) {
      return false;
    }
    int capacity = bytes.length - Words.PADDING_BYTES;
    // The read may wait for minutes, during which the load has no reservation for an earlier row.
    int neededCapacity = Math.max(STREAMING_CAPACITY, 2 * Integer.highestOneBit(limit - position));
    if (capacity > neededCapacity) {
      moveUnreadBytes(new byte[neededCapacity + Words.PADDING_BYTES]);
    } else if (limit == capacity) {
      boolean grows = position == 0 || capacity < STREAMING_CAPACITY;
      moveUnreadBytes(grows ? new byte[2 * capacity + Words.PADDING_BYTES] : bytes);
    }
    int byteCount = input.read(bytes, limit, bytes.length - Words.PADDING_BYTES - limit);
    if (byteCount < 0) {
      input = null;
      return false;
    }
    limit += byteCount;
    return true;
  }

  private void moveUnreadBytes(byte[] destination) {
    System.arraycopy(bytes, position, destination, 0, limit - position);
    bytes = destination;
    limit -= position;
    position = 0;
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
