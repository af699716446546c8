package io.yardmaster.metadata;

import io.yardmaster.metadata.proto.PartitionWrite;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * The nodes see only the txn_id of the group that commits one of the {@link JournaledPrecommits}.
 * So that transaction also writes the pre-commit's txn_id to a <i>commit log</i>, from which a
 * recovery without the journal proves whether it has committed. See journal/commit-logs.md.
 *
 * <p>A commit log is a hidden tablet of one <i>base partition</i>, and is purged with it. Only
 * writers of that partition write to it, and it is replaced once it no longer shares the nodes of
 * one of its tablets. So it is not stuck while the partition is healthy. To all other code it is a
 * segment of a companion that no table lists.
 */
public final class CommitLogs {
  /** Their {@code table_id} on the nodes, and their companion's id. No journal allocates it. */
  public static final long STORAGE_TABLE_ID = PrecommitRedoLogs.TABLE_ID - 2;

  private CommitLogs() {}

  /** A previous coordinator could not take the hidden tablets back. */
  public static boolean areEnabled(MetadataImage image) {
    return image.supports(Feature.COMMIT_LOGS) && image.isCutOverFinal();
  }

  public static boolean isCommitLog(Partition partition) {
    return partition.definition().getCompanionId() == STORAGE_TABLE_ID;
  }

  public static boolean isCommitLogWrite(PartitionWrite write) {
    return write.getCompanionId() == STORAGE_TABLE_ID;
  }

  /**
   * Returns the partition whose logs record a pre-commit's commit: the newest of {@code writes}.
   */
  public static Optional<Partition> findBasePartition(
      MetadataImage image, List<PartitionWrite> writes) {
    return writes.stream()
        .map(PartitionWrite::getPartitionId)
        .filter(image.partitions()::containsKey)
        .max(Long::compare)
        .map(image::getPartition);
  }

  /** Returns the log that a new transaction writes to. */
  public static Optional<Partition> findCurrentLog(MetadataImage image, Partition base) {
    List<Long> logIds = base.writes().commitLogIds();
    return logIds.isEmpty() ? Optional.empty() : Optional.of(image.getPartition(logIds.getLast()));
  }

  /**
   * Returns whether one tablet of {@code base} has a replica beside each voter of {@code log}, and
   * no higher replication factor.
   */
  public static boolean isColocated(Partition log, Partition base) {
    if (log.layout().getReplicationFactor() < base.layout().getReplicationFactor()) {
      return false;
    }
    Set<Long> nodeIds =
        log.layout().getTablet(0).getVoters().stream()
            .map(Replica::nodeId)
            .collect(Collectors.toSet());
    TabletLayout layout = base.layout();
    for (int bucket = 0; bucket < layout.getBucketCount(); bucket++) {
      int sharedCount = 0;
      for (int slot = layout.getFirstReplicaIndex(bucket);
          slot < layout.getEndSlot(bucket);
          slot++) {
        sharedCount += nodeIds.contains(layout.getNodeId(slot)) ? 1 : 0;
      }
      if (sharedCount == nodeIds.size()) {
        return true;
      }
    }
    return false;
  }
}
