package io.yardmaster.routineload;

import com.google.common.hash.Hashing;
import java.util.Comparator;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Divides the partitions of a job among coordinators. Each computes its own share. They may
 * disagree for a moment, and replay then refuses one of two batches with the same records.
 */
final class PartitionAssignment {
  private PartitionAssignment() {}

  /** {@code partitions} and {@code addresses} have the same order on every coordinator. */
  static List<Integer> selectPartitions(
      long jobId,
      List<Integer> partitions,
      int maxCoordinatorCount,
      List<String> addresses,
      String ownAddress) {
    // With a rendezvous order, a job with few partitions stays where it is when others leave.
    int rank =
        addresses.stream()
            .sorted(
                Comparator.comparingLong(
                    address ->
                        Hashing.murmur3_128()
                            .newHasher()
                            .putLong(jobId)
                            .putUnencodedChars(address)
                            .hash()
                            .asLong()))
            .toList()
            .indexOf(ownAddress);
    int shareCount = Math.min(maxCoordinatorCount, addresses.size());
    return IntStream.range(0, partitions.size())
        .filter(index -> rank >= 0 && index % shareCount == rank)
        .mapToObj(partitions::get)
        .toList();
  }
}
