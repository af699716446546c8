package io.yardmaster.ingest.transaction;

import com.google.common.collect.Comparators;
import io.yardmaster.protocol.PartitionVersion;
import java.time.Duration;
import java.util.List;

/**
 * How a transaction ends.
 *
 * @param twoPhase whether it is only pre-committed
 * @param minPrecommitTimeout replaces {@code load_precommit_timeout} if it is longer
 * @param readVersions it is refused if one of these partitions has a later version (S4)
 * @param keysReadIndex unless 0, it is refused if its partitions have a deletion that was not
 *     visible at this journal index
 * @param storedSumBound see {@code Commit.stored_sum_bound}; 0 if no sums were read
 * @param knownPartitionIds see {@code MasterChecks.known_partition_ids}
 */
public record CommitOptions(
    boolean twoPhase,
    Duration minPrecommitTimeout,
    List<PartitionVersion> readVersions,
    long keysReadIndex,
    double storedSumBound,
    List<Long> knownPartitionIds) {
  public static final CommitOptions UNCONDITIONAL =
      new CommitOptions(false, Duration.ZERO, List.of());

  public CommitOptions(
      boolean twoPhase, Duration minPrecommitTimeout, List<PartitionVersion> readVersions) {
    this(twoPhase, minPrecommitTimeout, readVersions, 0, 0, List.of());
  }

  public CommitOptions withKeysReadIndex(long journalIndex) {
    return new CommitOptions(
        twoPhase,
        minPrecommitTimeout,
        readVersions,
        journalIndex,
        storedSumBound,
        knownPartitionIds);
  }

  public CommitOptions withKnownPartitionIds(List<Long> partitionIds) {
    return new CommitOptions(
        twoPhase, minPrecommitTimeout, readVersions, keysReadIndex, storedSumBound, partitionIds);
  }

  /** Returns {@code Commit.precommit_timeout_millis}. */
  public long getPrecommitTimeoutMillis(Duration defaultTimeout) {
    return twoPhase
        ? Math.max(1, Comparators.max(defaultTimeout, minPrecommitTimeout).toMillis())
        : 0;
  }

  /** Read versions exclude every concurrent write, and so replace {@code keysReadIndex}. */
  public CommitOptions withReadVersions(List<PartitionVersion> versions, double sumBound) {
    return new CommitOptions(
        twoPhase, minPrecommitTimeout, versions, 0, Math.nextUp(sumBound), knownPartitionIds);
  }
}
