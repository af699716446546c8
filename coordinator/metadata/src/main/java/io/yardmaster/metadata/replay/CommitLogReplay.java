package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import com.google.common.collect.ImmutableList;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.TransactionStatus;
import io.yardmaster.metadata.proto.UnfinishedTransaction;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Creates and purges {@link CommitLogs}, and checks that second phases write to them. */
record CommitLogReplay(MetadataDelta delta) {
  /** Returns the id of the partition's current log, which concurrent requests share. */
  long createLog(Command.CreateCommitLog command) {
    MetadataImage image = delta.toImage();
    image.requireFeature(Feature.COMMIT_LOGS, "A commit log");
    image.requireFinalCutOver("A commit log");
    require(
        delta.partitions.containsKey(command.getPartitionId()),
        ErrorCode.TRANSACTION_ABORTED,
        "partitionId=%d was dropped or truncated during the load",
        command.getPartitionId());
    Partition base = delta.getPartition(command.getPartitionId());
    Optional<Partition> current =
        CommitLogs.findCurrentLog(image, base).filter(log -> CommitLogs.isColocated(log, base));
    if (current.isPresent()) {
      return current.get().id();
    }
    Partition log =
        new PartitionReplay(delta)
            .allocatePartition(
                base.tableId(),
                PartitionDefinition.newBuilder()
                    .setName("commit_log_" + delta.cluster.getNextId())
                    .setCompanionId(CommitLogs.STORAGE_TABLE_ID)
                    .build(),
                copyPlacement(base, command.getBucket()));
    delta.putPartition(log);
    if (log.getTargetReplicationFactor() != base.getTargetReplicationFactor()) {
      new ReplicationReplay(delta).setTarget(log, base.getTargetReplicationFactor());
    }
    setLogIds(
        base,
        ImmutableList.<Long>builder().addAll(base.writes().commitLogIds()).add(log.id()).build());
    return log.id();
  }

  /** Returns a base partition of the pre-commits of {@code commit} whose logs it has left out. */
  Optional<Partition> findUnloggedPartition(Commit commit) {
    MetadataImage image = delta.toImage();
    Set<Long> writtenIds =
        commit.getPartitionsList().stream()
            .map(PartitionWrite::getPartitionId)
            .collect(Collectors.toSet());
    return commit.getLabelsList().stream()
        .map(label -> delta.transactions.get(label.getPrecommitTxnId()))
        .filter(Objects::nonNull)
        .map(UnfinishedTransaction::getStatus)
        .flatMap(
            precommit ->
                CommitLogs.findBasePartition(image, precommit.getPartitionsList()).stream())
        .filter(base -> !base.writes().commitLogIds().isEmpty())
        .filter(base -> Collections.disjoint(writtenIds, base.writes().commitLogIds()))
        .findFirst();
  }

  /** The discarded rows may be entries. A recovery trusts no log once a listed one is gone. */
  void recordDiscard(TransactionStatus transaction) {
    transaction.getPartitionsList().stream()
        .filter(CommitLogs::isCommitLogWrite)
        .flatMap(write -> write.getBasePartitionIdsList().stream())
        .filter(delta.partitions::containsKey)
        .forEach(this::purgeLogs);
  }

  void purgeLogs(long basePartitionId) {
    Partition base = delta.getPartition(basePartitionId);
    if (!base.writes().commitLogIds().isEmpty()) {
      base.writes().commitLogIds().forEach(delta::purgePartition);
      setLogIds(base, List.of());
    }
  }

  private void setLogIds(Partition base, List<Long> logIds) {
    delta.putPartition(base.withWrites(base.writes().withCommitLogIds(logIds)));
  }

  private static Placement copyPlacement(Partition base, int bucket) {
    int bucketCount = base.layout().getBucketCount();
    require(
        bucket >= 0 && bucket < bucketCount,
        ErrorCode.INVALID_ARGUMENT,
        "bucket=%d is invalid for bucketCount=%d",
        bucket,
        bucketCount);
    int replicationFactor = base.layout().getReplicationFactor();
    return Placement.newBuilder()
        .setReplicationFactor(replicationFactor)
        .addAllNodeIds(
            base.layout().getTablet(bucket).replicas().stream()
                .sorted(Comparator.comparing(Replica::isVoting).reversed())
                .limit(replicationFactor)
                .map(Replica::nodeId)
                .toList())
        .build();
  }
}
