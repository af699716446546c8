package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.CommitLogs;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.Placement;
import java.util.List;
import java.util.stream.Stream;

/**
 * Changes replication factors. Repair then adds or removes replicas one at a time. A lower factor
 * bounds majorities at once, and a higher one only when every tablet has the voters (S9).
 */
record ReplicationReplay(MetadataDelta delta) {
  void setFactor(Command.SetReplicationFactor command) {
    Table table = delta.catalog.getTable(command.getTableId());
    checkFactor(table, command.getReplicationFactor());
    List<String> names = command.getPartitionNamesList();
    Stream.concat(
            table.selectPartitions(names).stream(),
            table.partitions().streamTemporaryEntries().filter(_ -> names.isEmpty()))
        .map(PartitionIndex.Entry::id)
        .forEach(id -> setTarget(delta.getPartition(id), command.getReplicationFactor()));
  }

  /**
   * The partitions of {@code previous} keep their factor, and only its segments get the new one.
   */
  void changeDefault(Table previous, int factor) {
    if (factor == previous.definition().getReplicationFactor()) {
      return;
    }
    checkFactor(previous, factor);
    for (Partition partition : delta.partitions.values()) {
      if (partition.tableId() == previous.id() && !CommitLogs.isCommitLog(partition)) {
        setTarget(
            partition,
            Companions.isSegment(partition) ? factor : partition.getTargetReplicationFactor());
      }
    }
  }

  /** Returns the factor in the definition of a new partition, whose placement may be outdated. */
  int resolveFactor(long tableId, PartitionDefinition definition, Placement placement) {
    int placedFactor = placement.getReplicationFactor();
    if (definition.getReplicationFactor() == 0) {
      return delta.toImage().supports(Feature.REPLICATION_CHANGES)
              && placedFactor != delta.catalog.getTable(tableId).definition().getReplicationFactor()
          ? placedFactor
          : 0;
    }
    requireFeature("A partition with another replication_num than its table");
    require(
        definition.getReplicationFactor() == placedFactor,
        ErrorCode.CONFLICT,
        "The replication_num of partition '%s' changed concurrently",
        definition.getName());
    return placedFactor;
  }

  private void checkFactor(Table table, int factor) {
    requireFeature("Changing replication_num of table '%s'".formatted(table.name()));
    new RewriteReplay(delta).requireNoRewrite(table);
    long nodeCount =
        delta.nodes.values().stream().filter(node -> !node.getDecommissioning()).count();
    require(
        factor >= 1 && factor <= nodeCount,
        ErrorCode.INVALID_ARGUMENT,
        "Cannot place replication_num=%d replicas of table '%s' on %d backends",
        factor,
        table.name(),
        nodeCount);
  }

  private void requireFeature(String operation) {
    delta.toImage().requireFeature(Feature.REPLICATION_CHANGES, operation);
    delta.toImage().requireFinalCutOver(operation);
  }

  /** Its {@link CommitLogs} follow the partition. */
  void setTarget(Partition partition, int factor) {
    partition.writes().commitLogIds().forEach(id -> setTarget(delta.getPartition(id), factor));
    if (partition.definition().getReplicationFactor() == factor) {
      return;
    }
    Partition changed =
        partition
            .withDefinition(partition.definition().toBuilder().setReplicationFactor(factor).build())
            .withLayout(partition.layout().approachReplicationFactor(delta.journalIndex, factor));
    if (Companions.isSegment(partition) || delta.catalog.recycleBin().containsKey(partition.id())) {
      delta.putPartition(changed);
    } else {
      PartitionReplay partitions = new PartitionReplay(delta);
      partitions.unlinkPartition(partition);
      partitions.linkPartition(changed, changed.definition().getName());
    }
  }
}
