package io.yardmaster.resultcache.run;

import com.google.common.io.ByteArrayDataOutput;
import io.yardmaster.engine.vector.LittleEndian;
import java.nio.ByteBuffer;

/**
 * An immutable array in frame-of-reference encoding: each block of 64 values stores its minimum,
 * and the differences from it in as many bits as the largest one needs. A block with a width of n
 * bits takes n words of 64 bits, so the blocks' offsets also give their widths.
 */
public final class PackedLongs {
  static final int BLOCK_SHIFT = 6;
  static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;
  static final PackedLongs EMPTY = pack(new long[0], 0);

  /** The object and the headers of its arrays. */
  private static final int OVERHEAD_BYTES = 80;

  /**
   * A value of up to this width lies within 8 bytes, wherever it starts. Wider ones take 64 bits.
   */
  private static final int MAX_PACKED_WIDTH = 57;

  private final int size;
  private final long[] minimums;
  private final int[] wordOffsets;

  /** Has one word of padding, so that {@link #readBits} can always read 8 bytes. */
  private final byte[] bytes;

  private PackedLongs(int size, long[] minimums, int[] wordOffsets, byte[] bytes) {
    this.size = size;
    this.minimums = minimums;
    this.wordOffsets = wordOffsets;
    this.bytes = bytes;
  }

  /** Packs the first {@code size} of {@code values}. */
  public static PackedLongs pack(long[] values, int size) {
    int blockCount = Math.ceilDiv(size, BLOCK_SIZE);
    long[] minimums = new long[blockCount];
    int[] wordOffsets = new int[blockCount + 1];
    for (int block = 0; block < blockCount; block++) {
      long minimum = Long.MAX_VALUE;
      long maximum = Long.MIN_VALUE;
      int end = Math.min(size, (block + 1) * BLOCK_SIZE);
      for (int index = block * BLOCK_SIZE; index < end; index++) {
        minimum = Math.min(minimum, values[index]);
        maximum = Math.max(maximum, values[index]);
      }
      minimums[block] = minimum;
      int width = Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
      wordOffsets[block + 1] = wordOffsets[block] + (width > MAX_PACKED_WIDTH ? Long.SIZE : width);
    }
    byte[] bytes = allocateWords(wordOffsets[blockCount]);
    for (int block = 0; block < blockCount; block++) {
      int width = wordOffsets[block + 1] - wordOffsets[block];
      int offset = wordOffsets[block] * Long.BYTES;
      long pendingBits = 0;
      int pendingBitCount = 0;
      int end = Math.min(size, (block + 1) * BLOCK_SIZE);
      for (int index = block * BLOCK_SIZE; index < end; index++) {
        pendingBits |= (values[index] - minimums[block]) << pendingBitCount;
        pendingBitCount += width;
        LittleEndian.write(bytes, offset, Long.BYTES, pendingBits);
        offset += pendingBitCount >>> 3;
        pendingBits = pendingBitCount == Long.SIZE ? 0 : pendingBits >>> (pendingBitCount & ~7);
        pendingBitCount &= 7;
      }
    }
    return new PackedLongs(size, minimums, wordOffsets, bytes);
  }

  public static PackedLongs readFrom(ByteBuffer input) {
    int size = input.getInt();
    long[] minimums = new long[Math.ceilDiv(size, BLOCK_SIZE)];
    int[] wordOffsets = new int[minimums.length + 1];
    for (int block = 0; block < minimums.length; block++) {
      minimums[block] = input.getLong();
      wordOffsets[block + 1] = wordOffsets[block] + input.get();
    }
    byte[] bytes = allocateWords(wordOffsets[minimums.length]);
    input.get(bytes);
    return new PackedLongs(size, minimums, wordOffsets, bytes);
  }

  public void writeTo(ByteArrayDataOutput output) {
    output.writeInt(size);
    for (int block = 0; block < minimums.length; block++) {
      output.writeLong(minimums[block]);
      output.writeByte(wordOffsets[block + 1] - wordOffsets[block]);
    }
    output.write(bytes);
  }

  int size() {
    return size;
  }

  public long get(int index) {
    int block = index >>> BLOCK_SHIFT;
    int width = wordOffsets[block + 1] - wordOffsets[block];
    return minimums[block]
        + readBits(wordOffsets[block], (index & (BLOCK_SIZE - 1)) * width, width);
  }

  /** Writes the values in [{@code start}, {@code end}) to the start of {@code output}. */
  void unpack(int start, int end, long[] output) {
    int index = start;
    while (index < end) {
      int block = index >>> BLOCK_SHIFT;
      int firstWord = wordOffsets[block];
      int width = wordOffsets[block + 1] - firstWord;
      long minimum = minimums[block];
      int blockEnd = Math.min(end, (block + 1) * BLOCK_SIZE);
      for (int bit = (index & (BLOCK_SIZE - 1)) * width; index < blockEnd; index++, bit += width) {
        output[index - start] = minimum + readBits(firstWord, bit, width);
      }
    }
  }

  /** Returns the sum modulo 2^64 of the values in [{@code start}, {@code end}). */
  long sumValues(int start, int end) {
    long sum = 0;
    int index = start;
    while (index < end) {
      int block = index >>> BLOCK_SHIFT;
      int firstWord = wordOffsets[block];
      int width = wordOffsets[block + 1] - firstWord;
      int blockEnd = Math.min(end, (block + 1) * BLOCK_SIZE);
      sum += minimums[block] * (blockEnd - index);
      for (int bit = (index & (BLOCK_SIZE - 1)) * width; index < blockEnd; index++, bit += width) {
        sum += readBits(firstWord, bit, width);
      }
    }
    return sum;
  }

  /**
   * Returns the first index in [{@code start}, {@code end}) with at least {@code value}, or {@code
   * end}. The values must not be negative, and must ascend in that range. The cost is logarithmic
   * in the distance.
   */
  int findLowerBound(long value, int start, int end) {
    if (start == end || get(start) >= value) {
      return start;
    }
    // A block that lies within the range starts with its minimum, which needs no unpacking.
    int block = start >>> BLOCK_SHIFT;
    int endBlock = end >>> BLOCK_SHIFT;
    int step = 1;
    for (; block + step < endBlock && minimums[block + step] < value; step *= 2) {
      block += step;
    }
    for (step /= 2; step > 0; step /= 2) {
      if (block + step < endBlock && minimums[block + step] < value) {
        block += step;
      }
    }
    int low = Math.max(start, block * BLOCK_SIZE);
    int nextBlockStart = (block + 1) * BLOCK_SIZE;
    if (block + 1 == endBlock && nextBlockStart < end && get(nextBlockStart) < value) {
      low = nextBlockStart;
    }
    return findLastBelow(value, low, end) + 1;
  }

  public long getRetainedBytes() {
    return OVERHEAD_BYTES
        + (long) Long.BYTES * minimums.length
        + bytes.length
        + (long) Integer.BYTES * wordOffsets.length;
  }

  /** Searches the block of {@code start}, whose value is below {@code value}, without branching. */
  private int findLastBelow(long value, int start, int end) {
    int block = start >>> BLOCK_SHIFT;
    int firstWord = wordOffsets[block];
    int width = wordOffsets[block + 1] - firstWord;
    long difference = value - minimums[block];
    int offset = start & (BLOCK_SIZE - 1);
    for (int length = Math.min(end - start, BLOCK_SIZE - offset);
        length > 1;
        length -= length >>> 1) {
      int half = length >>> 1;
      offset +=
          half & (int) ((readBits(firstWord, (offset + half) * width, width) - difference) >> 63);
    }
    return block * BLOCK_SIZE + offset;
  }

  private static byte[] allocateWords(int wordCount) {
    return new byte[Math.multiplyExact(wordCount + 1, Long.BYTES)];
  }

  private long readBits(int firstWord, int bit, int width) {
    long word = LittleEndian.readLong(bytes, firstWord * Long.BYTES + (bit >>> 3));
    return (word >>> (bit & 7)) & (width == Long.SIZE ? -1 : (1L << width) - 1);
  }
}
