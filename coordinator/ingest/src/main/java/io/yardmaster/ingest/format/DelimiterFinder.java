package io.yardmaster.ingest.format;

/**
 * Finds the successive occurrences of a delimiter in a padded array. It keeps the candidates among
 * 64 bytes as a bit set, so that the varying length of fields causes few branch mispredictions.
 */
final class DelimiterFinder {
  private final BytePattern delimiter;
  private final long firstByte;
  private final int length;
  private int blockOffset = -Long.SIZE;
  private long candidates;

  DelimiterFinder(String delimiter) {
    this.delimiter = BytePattern.of(delimiter);
    firstByte = this.delimiter.repeatFirstByte();
    length = this.delimiter.getLength();
  }

  int getLength() {
    return length;
  }

  /** Must precede a search that starts before the previous one, or whose bytes have changed. */
  void reset() {
    blockOffset = -Long.SIZE;
  }

  boolean matchesAt(byte[] bytes, int offset, int end) {
    return delimiter.matchesAt(bytes, offset, end);
  }

  /** Returns the index of the first delimiter from {@code start}, or {@code end} without one. */
  int findNext(byte[] bytes, int start, int end) {
    int index = start;
    while (index < end) {
      if (index - blockOffset >= Long.SIZE) {
        blockOffset = index;
        candidates = Words.matchBlock(bytes, index, firstByte);
      }
      long remaining = candidates >>> (index - blockOffset);
      if (remaining == 0) {
        index = blockOffset + Long.SIZE;
        continue;
      }
      index += Long.numberOfTrailingZeros(remaining);
      if (length == 1 || delimiter.matchesAt(bytes, index, end)) {
        break;
      }
      index++;
    }
    return Math.min(index, end);
  }
}
