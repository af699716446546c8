package io.yardmaster.master.catalog;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BucketCountsTest {
  @ParameterizedTest
  @CsvSource({"0, 10", "0 0 1 2, 10", "0 3 40, 40", "0 1 2 3 2 2 2 2 500, 3", "9000, 1024"})
  void sizesForTheLargestRecentPartition(String sizesInGib, int expectedCount) {
    assertThat(
            BucketCounts.estimateCount(
                Stream.of(sizesInGib.split(" ")).mapToLong(size -> Long.parseLong(size) << 30), 10))
        .isEqualTo(expectedCount);
  }
}
