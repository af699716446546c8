package io.yardmaster.resultcache.run;

import com.google.common.io.ByteArrayDataOutput;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * An immutable array in frame-of-reference encoding: each block of 64 values stores its minimum,
 * and the differences from it in as many bits as the largest one needs. A block with a width of n
 * bits takes n words, so the blocks' offsets also give their widths.
 */
final class PackedLongs {
  static final int BLOCK_SHIFT = 6;
  static final int BLOCK_SIZE = 1 << BLOCK_SHIFT;

  /** The object and the headers of its arrays. */
  private static final int OVERHEAD_BYTES = 80;

  private final int size;
  private final long[] minimums;
  private final int[] wordOffsets;

  /** Has one word of padding, so that {@link #readBits} can always read two. */
  private final long[] words;

  private PackedLongs(int size, long[] minimums, int[] wordOffsets, long[] words) {
    this.size = size;
    this.minimums = minimums;
    this.wordOffsets = wordOffsets;
    this.words = words;
  }

  /** Packs the first {@code size} of {@code values}. */
  static PackedLongs pack(long[] values, int size) {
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
      wordOffsets[block + 1] =
          wordOffsets[block] + Long.SIZE - Long.numberOfLeadingZeros(maximum - minimum);
    }
    long[] words = new long[wordOffsets[blockCount] + 1];
    for (int index = 0; index < size; index++) {
      int block = index >>> BLOCK_SHIFT;
      long difference = values[index] - minimums[block];
      if (difference != 0) {
        int bit = (index & (BLOCK_SIZE - 1)) * (wordOffsets[block + 1] - wordOffsets[block]);
        int word = wordOffsets[block] + (bit >>> BLOCK_SHIFT);
        words[word] |= difference << bit;
        words[word + 1] |= (difference >>> 1) >>> ~bit;
      }
    }
    return new PackedLongs(size, minimums, wordOffsets, words);
  }

  static PackedLongs readFrom(ByteBuffer input) {
    int size = input.getInt();
    long[] minimums = new long[Math.ceilDiv(size, BLOCK_SIZE)];
    int[] wordOffsets = new int[minimums.length + 1];
    for (int block = 0; block < minimums.length; block++) {
      minimums[block] = input.getLong();
      wordOffsets[block + 1] = wordOffsets[block] + input.get();
    }
    long[] words = new long[wordOffsets[minimums.length] + 1];
    Arrays.setAll(words, _ -> input.getLong());
    return new PackedLongs(size, minimums, wordOffsets, words);
  }

  void writeTo(ByteArrayDataOutput output) {
    output.writeInt(size);
    for (int block = 0; block < minimums.length; block++) {
      output.writeLong(minimums[block]);
      output.writeByte(wordOffsets[block + 1] - wordOffsets[block]);
    }
    ByteBuffer wordBytes = ByteBuffer.allocate(Long.BYTES * words.length);
    wordBytes.asLongBuffer().put(words);
    output.write(wordBytes.array());
  }

  int size() {
    return size;
  }

  long get(int index) {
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
   * end}. The values in that range must be ascending. The cost is logarithmic in the distance.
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
    int low = Math.max(start, block * BLOCK_SIZE) + 1;
    int high = block + 1 < endBlock ? (block + 1) * BLOCK_SIZE : end;
    while (low < high) {
      int middle = (low + high) >>> 1;
      if (get(middle) < value) {
        low = middle + 1;
      } else {
        high = middle;
      }
    }
    return low;
  }

  long getRetainedBytes() {
    return OVERHEAD_BYTES
        + (long) Long.BYTES * (minimums.length + words.length)
        + (long) Integer.BYTES * wordOffsets.length;
  }

  private long readBits(int firstWord, int bit, int width) {
    if (width == 0) {
      return 0;
    }
    int word = firstWord + (bit >>> BLOCK_SHIFT);
    // Shift distances are taken modulo 64, so ~bit is 63 - bit and -width is 64 - width.
    return ((words[word] >>> bit) | ((words[word + 1] << 1) << ~bit)) & (-1L >>> -width);
  }
}
