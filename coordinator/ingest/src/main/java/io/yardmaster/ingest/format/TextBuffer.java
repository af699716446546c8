package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A growing array of UTF-8, with {@link Words#PADDING_BYTES} after its capacity. */
final class TextBuffer {
  byte[] bytes = new byte[2 * Words.PADDING_BYTES];
  int length;

  void reserveBytes(int byteCount) {
    if (byteCount > bytes.length - Words.PADDING_BYTES - length) {
      growBy(byteCount);
    }
  }

  private void growBy(int byteCount) {
    int capacity = Math.max(length + byteCount, bytes.length + bytes.length / 2);
    bytes = Arrays.copyOf(bytes, capacity + Words.PADDING_BYTES);
  }

  void appendByte(int value) {
    reserveBytes(1);
    bytes[length++] = (byte) value;
  }

  void appendBytes(byte[] source) {
    appendBytes(source, 0, source.length);
  }

  void appendBytes(byte[] source, int offset, int byteCount) {
    reserveBytes(byteCount);
    System.arraycopy(source, offset, bytes, length, byteCount);
    length += byteCount;
  }

  /** For a few bytes of a padded array, for which a call of {@link System#arraycopy} costs more. */
  void appendWords(byte[] source, int offset, int byteCount) {
    reserveBytes(byteCount);
    Words.writeWord(bytes, length, Words.readWord(source, offset));
    Words.writeWord(bytes, length + Long.BYTES, Words.readWord(source, offset + Long.BYTES));
    if (byteCount > 2 * Long.BYTES) {
      System.arraycopy(source, offset, bytes, length, byteCount);
    }
    length += byteCount;
  }

  /** Removes the text, and drops the array if a long row has grown it. */
  void releaseText() {
    length = 0;
    if (bytes.length > InputBuffer.STREAMING_CAPACITY) {
      bytes = new byte[2 * Words.PADDING_BYTES];
    }
  }

  /** Returns the text from {@code offset} on. */
  String decodeFrom(int offset) {
    return new String(bytes, offset, length - offset, UTF_8);
  }
}
