package io.yardmaster.resultcache.run;

import com.google.common.io.ByteArrayDataOutput;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;

/** A bit-packed column of integer slots without NULL, with a prefix sum at each block. */
final class PackedColumn implements StoredColumn {
  /** The object and the header of its array. */
  private static final int OVERHEAD_BYTES = 48;

  private final DataType type;
  private final PackedLongs values;
  private final long[] prefixSums;
  private final boolean isSummable;

  PackedColumn(DataType type, PackedLongs values) {
    this.type = type;
    this.values = values;
    prefixSums = new long[Math.ceilDiv(values.size(), PackedLongs.BLOCK_SIZE) + 1];
    long sum = 0;
    long absoluteSum = 0;
    long signBits = 0;
    for (int row = 0; row < values.size(); row++) {
      long value = values.get(row);
      long absoluteValue = Math.max(value, -value);
      sum += value;
      absoluteSum += absoluteValue;
      signBits |= absoluteSum | absoluteValue;
      prefixSums[(row >>> PackedLongs.BLOCK_SHIFT) + 1] = sum;
    }
    isSummable = signBits >= 0;
  }

  void readValues(int start, int end, long[] output) {
    values.unpack(start, end, output);
  }

  /** Returns whether the sum of every range of rows fits 64 bits. */
  boolean isSummable() {
    return isSummable;
  }

  /** Returns the sum of each range, in a time that does not depend on its length. */
  Vector sumRanges(RowRanges ranges) {
    long[] sums = new long[ranges.size()];
    for (int index = 0; index < sums.length; index++) {
      int start = ranges.getStart(index);
      int end = ranges.getEnd(index);
      sums[index] =
          end - start <= PackedLongs.BLOCK_SIZE
              ? sumRows(start, end)
              : sumPrefix(end) - sumPrefix(start);
    }
    return Vector.wrap(type, sums);
  }

  @Override
  public void writeTo(ByteArrayDataOutput output) {
    output.writeBoolean(true);
    values.writeTo(output);
  }

  @Override
  public int size() {
    return values.size();
  }

  @Override
  public Vector selectRows(int[] rows) {
    long[] slots = new long[rows.length];
    for (int index = 0; index < rows.length; index++) {
      slots[index] = values.get(rows[index]);
    }
    return Vector.wrap(type, slots);
  }

  @Override
  public int compareValue(int row, Vector literals, int literalIndex) {
    long lowWord = literals.getLong(literalIndex);
    long highWord = literals.getHighWord(literalIndex);
    if (highWord != lowWord >> (Long.SIZE - 1)) {
      return highWord < 0 ? 1 : -1;
    }
    return Long.compare(values.get(row), lowWord);
  }

  @Override
  public boolean isNull(int row) {
    return false;
  }

  @Override
  public long getRetainedBytes() {
    return OVERHEAD_BYTES + values.getRetainedBytes() + (long) Long.BYTES * prefixSums.length;
  }

  private long sumPrefix(int end) {
    return prefixSums[end >>> PackedLongs.BLOCK_SHIFT]
        + sumRows(end & -PackedLongs.BLOCK_SIZE, end);
  }

  private long sumRows(int start, int end) {
    long sum = 0;
    for (int row = start; row < end; row++) {
      sum += values.get(row);
    }
    return sum;
  }
}
