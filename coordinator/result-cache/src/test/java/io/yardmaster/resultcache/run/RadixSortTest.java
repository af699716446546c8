package io.yardmaster.resultcache.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Comparator;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RadixSortTest {
  @Test
  void equalsAStableSortByComparison() {
    SplittableRandom random = new SplittableRandom(1);
    for (int round = 0; round < 1_000; round++) {
      int count = random.nextInt(1 << random.nextInt(13));
      int rightShift = random.nextInt(Long.SIZE);
      int leftShift = random.nextInt(rightShift + 1);
      long[] values =
          random.longs(count + 3L).map(value -> (value >> rightShift) << leftShift).toArray();

      assertThat(RadixSort.sortRows(values, count))
          .as("round=%d", round)
          .isEqualTo(
              IntStream.range(0, count)
                  .boxed()
                  .sorted(Comparator.comparingLong(row -> values[row]))
                  .mapToInt(Integer::intValue)
                  .toArray());
    }
  }
}
