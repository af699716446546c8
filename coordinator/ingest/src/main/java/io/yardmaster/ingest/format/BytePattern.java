package io.yardmaster.ingest.format;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.Arrays;

/** A byte sequence that is compared with padded arrays, such as a delimiter or a JSON key. */
final class BytePattern {
  private final byte[] bytes;
  private final int length;
  private final long firstWord;
  private final long firstMask;
  private final long secondWord;
  private final long secondMask;

  BytePattern(byte[] bytes) {
    this.bytes = bytes;
    length = bytes.length;
    byte[] prefix = Arrays.copyOf(bytes, 2 * Long.BYTES);
    firstWord = Words.readWord(prefix, 0);
    firstMask = Words.maskBytes(bytes.length);
    secondWord = Words.readWord(prefix, Long.BYTES);
    secondMask = Words.maskBytes(Math.max(0, bytes.length - Long.BYTES));
  }

  static BytePattern of(String text) {
    return new BytePattern(text.getBytes(UTF_8));
  }

  int getLength() {
    return length;
  }

  /** Returns the first byte in each lane. */
  long repeatFirstByte() {
    return Words.repeatByte((int) firstWord);
  }

  /** Returns whether the pattern starts at {@code offset} and ends no later than {@code end}. */
  boolean matchesAt(byte[] text, int offset, int end) {
    return length <= end - offset
        && (((Words.readWord(text, offset) ^ firstWord) & firstMask)
                | ((Words.readWord(text, offset + Long.BYTES) ^ secondWord) & secondMask))
            == 0
        && (length <= 2 * Long.BYTES
            || Arrays.equals(text, offset, offset + length, bytes, 0, length));
  }
}
