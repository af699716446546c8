package io.yardmaster.resultcache.keyindex;

/** Byte strings that follow each other in one array. Immutable. */
public final class EncodedRows {
  final byte[] bytes;
  private final int[] offsets;

  /** Row {@code i} ends at {@code offsets[i + 1]}, and {@code offsets[0]} is 0. */
  EncodedRows(byte[] bytes, int[] offsets) {
    this.bytes = bytes;
    this.offsets = offsets;
  }

  public int getRowCount() {
    return offsets.length - 1;
  }

  public int getLength(int row) {
    return offsets[row + 1] - offsets[row];
  }

  int getOffset(int row) {
    return offsets[row];
  }

  int getByteCount() {
    return offsets[getRowCount()];
  }
}
