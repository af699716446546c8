package io.yardmaster.routineload;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionAssignmentTest {
  private static final List<String> ADDRESSES = List.of("a:1", "b:1", "c:1");

  @ParameterizedTest
  @CsvSource({"1, 256, 1", "2, 256, 2", "7, 256, 3", "7, 2, 2"})
  void givesEachPartitionToOneCoordinator(int partitionCount, int limit, int expectedShareCount) {
    List<Integer> partitions = IntStream.range(0, partitionCount).boxed().toList();

    List<List<Integer>> shares =
        ADDRESSES.stream()
            .map(
                address ->
                    PartitionAssignment.selectPartitions(9, partitions, limit, ADDRESSES, address))
            .filter(share -> !share.isEmpty())
            .toList();

    assertThat(shares).hasSize(expectedShareCount);
    assertThat(Iterables.concat(shares)).containsExactlyInAnyOrderElementsOf(partitions);
  }

  @Test
  void spreadsJobsWithOnePartition() {
    assertThat(
            IntStream.range(0, 900)
                .filter(
                    jobId ->
                        !PartitionAssignment.selectPartitions(
                                jobId, List.of(0), 256, ADDRESSES, "a:1")
                            .isEmpty())
                .count())
        .isBetween(250L, 350L);
  }
}
