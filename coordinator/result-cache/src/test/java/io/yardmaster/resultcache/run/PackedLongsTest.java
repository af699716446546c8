package io.yardmaster.resultcache.run;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PackedLongsTest {
  @Test
  void returnsTheValuesOfEveryWidthAfterARoundTrip() {
    RandomGenerator random = new SplittableRandom(1);
    for (int width = 0; width <= Long.SIZE; width++) {
      long mask = width == 0 ? 0 : -1L >>> (Long.SIZE - width);
      long offset = random.nextLong();
      long[] expected =
          random.longs(random.nextInt(300)).map(bits -> offset + (bits & mask)).toArray();
      ByteArrayDataOutput output = ByteStreams.newDataOutput();

      PackedLongs.pack(expected, expected.length).writeTo(output);
      PackedLongs packed = PackedLongs.readFrom(ByteBuffer.wrap(output.toByteArray()));

      assertThat(IntStream.range(0, packed.size()).mapToLong(packed::get).toArray())
          .as("width=%d", width)
          .isEqualTo(expected);
    }
  }

  @Test
  void findsEveryLowerBound() {
    long[] values = new SplittableRandom(1).longs(700, 0, 400).sorted().toArray();
    PackedLongs packed = PackedLongs.pack(values, values.length);

    for (int start : new int[] {0, 30, 63, 64, 600}) {
      for (int end : new int[] {start, start + 1, start + 70, 640, 650, 700}) {
        for (long bound : LongStream.rangeClosed(-1, 401).toArray()) {
          assertThat(packed.findLowerBound(bound, start, end))
              .isEqualTo(
                  start + Arrays.stream(values, start, end).filter(value -> value < bound).count());
        }
      }
    }
  }
}
