package io.yardmaster.resultcache.run;

import com.google.common.io.ByteArrayDataOutput;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;

/** A bit-packed column of integer slots without NULL, with a prefix sum at each block. */
final class PackedColumn implements StoredColumn {
  /** The object and the header of its array. */
  private static final int OVERHEAD_BYTES = 48;

  private final DataType type;
  private final PackedLongs values;
  private final long[] prefixSums;
  private final long sumBound;

  PackedColumn(DataType type, PackedLongs values) {
    this.type = type;
    this.values = values;
    prefixSums = new long[Math.ceilDiv(values.size(), PackedLongs.BLOCK_SIZE) + 1];
    long sum = 0;
    long absoluteSum = 0;
    long signBits = 0;
    long[] block = new long[Math.min(values.size(), PackedLongs.BLOCK_SIZE)];
    for (int start = 0; start < values.size(); start += PackedLongs.BLOCK_SIZE) {
      int count = Math.min(block.length, values.size() - start);
      values.unpack(start, start + count, block);
      for (int index = 0; index < count; index++) {
        long absoluteValue = Math.abs(block[index]);
        sum += block[index];
        absoluteSum += absoluteValue;
        signBits |= absoluteSum | absoluteValue;
      }
      prefixSums[(start >>> PackedLongs.BLOCK_SHIFT) + 1] = sum;
    }
    sumBound = signBits >= 0 ? absoluteSum : Long.MAX_VALUE;
  }

  void readValues(int start, int end, long[] output) {
    values.unpack(start, end, output);
  }

  long getValue(int row) {
    return values.get(row);
  }

  /** Returns the sum of the absolute values, or {@link Long#MAX_VALUE} if it is higher. */
  long getSumBound() {
    return sumBound;
  }

  Vector sumRanges(RowRanges ranges) {
    long[] sums = new long[ranges.size()];
    addSums(ranges, Batch.createRowRange(0, sums.length), sums);
    return Vector.wrap(type, sums);
  }

  /** See {@link SortedRun#addSums}. The time for a range does not depend on its length. */
  void addSums(RowRanges ranges, int[] groups, long[] sums) {
    if (ranges.getRowCount() == groups.length) {
      for (int index = 0; index < groups.length; index++) {
        sums[groups[index]] += values.get(ranges.getStart(index));
      }
      return;
    }
    int prefixEnd = 0;
    long prefixSum = 0;
    for (int index = 0; index < groups.length; index++) {
      int start = ranges.getStart(index);
      int end = ranges.getEnd(index);
      if (end - start <= PackedLongs.BLOCK_SIZE / 2) {
        sums[groups[index]] += values.sumValues(start, end);
      } else {
        long sumBeforeStart = start == prefixEnd ? prefixSum : sumPrefix(start);
        prefixEnd = end;
        prefixSum = sumPrefix(end);
        sums[groups[index]] += prefixSum - sumBeforeStart;
      }
    }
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
  public Vector readAllValues() {
    long[] slots = new long[size()];
    values.unpack(0, slots.length, slots);
    return Vector.wrap(type, slots);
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

  /** Starts from the nearer bound of the block that contains {@code end}. */
  private long sumPrefix(int end) {
    int block = (end + PackedLongs.BLOCK_SIZE / 2) >>> PackedLongs.BLOCK_SHIFT;
    int bound = Math.min(size(), block * PackedLongs.BLOCK_SIZE);
    return bound <= end
        ? prefixSums[block] + values.sumValues(bound, end)
        : prefixSums[block] - values.sumValues(end, bound);
  }
}
