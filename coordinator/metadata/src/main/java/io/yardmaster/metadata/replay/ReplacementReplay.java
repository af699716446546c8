package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;

/**
 * Installs and drops temporary partitions. A load that races a replacement either commits first,
 * and the replacement is refused, or is itself refused because its partition is gone (S4).
 */
record ReplacementReplay(MetadataDelta delta) {
  void checkFeatureLevel(Command command) {
    if (command.hasReplacePartitions()
        || command.hasDropTemporaryPartitions()
        || command.getAddPartitions().getPartitionsList().stream()
            .anyMatch(PartitionDefinition::hasStaging)) {
      delta.toImage().requireFeature(Feature.PARTITION_REPLACEMENT, "A temporary partition");
    }
  }

  void replacePartitions(Command.ReplacePartitions command) {
    Table table = delta.catalog.getTable(command.getTableId());
    command
        .getRemovalsList()
        .forEach(removal -> removePartition(table, removal, command.getForce()));
    command.getAdditionsList().forEach(addition -> installPartition(table, addition));
  }

  void dropTemporaryPartitions(Command.DropTemporaryPartitions command) {
    for (long partitionId : command.getPartitionIdsList()) {
      Partition partition = delta.partitions.get(partitionId);
      if (partition != null
          && partition.definition().hasStaging()
          && !delta.catalog.recycleBin().containsKey(partitionId)
          && delta.catalog.findTable(partition.tableId()).isPresent()) {
        if (!command.getForce()) {
          requireNoPrecommit("drop a partition of", partition);
        }
        boolean isRecycled =
            !command.getForce()
                && partition.definition().getStaging().getArea().isEmpty()
                && partition.committedVersion() > Partition.INITIAL_VERSION
                && delta.toImage().supports(Feature.RECYCLED_TEMPORARY_PARTITIONS);
        new RecycleReplay(delta).dropPartition(partition, /* force= */ !isRecycled);
      }
    }
  }

  private void removePartition(
      Table table, Command.ReplacePartitions.Removal removal, boolean force) {
    Partition partition = getPartition(table, removal.getPartitionId(), /* isTemporary= */ false);
    requireNoPrecommit("replace a partition of", partition);
    require(
        removal.getExpectedVersion() == 0
            || removal.getExpectedVersion() == partition.committedVersion(),
        ErrorCode.CONFLICT,
        "Nothing was replaced: a load into partition '%s' of table '%s' has committed since the replacement began (version=%d, expected %d), and would be lost. Start again to include its rows. SET overwrite_rejects_loads = true keeps loads out of an INSERT OVERWRITE",
        partition.definition().getName(),
        table.name(),
        partition.committedVersion(),
        removal.getExpectedVersion());
    new RecycleReplay(delta)
        .dropPartition(
            partition, force || partition.committedVersion() == Partition.INITIAL_VERSION);
  }

  private void installPartition(Table table, Command.ReplacePartitions.Addition addition) {
    Partition partition = getPartition(table, addition.getPartitionId(), /* isTemporary= */ true);
    // Queries would otherwise see only a part of the new rows.
    requireNoPrecommit("replace a partition of", partition);
    require(
        partition.visibleVersion() == partition.committedVersion(),
        ErrorCode.CONFLICT,
        "Nothing was replaced: a load into temporary partition '%s' is not yet visible",
        partition.definition().getName());
    PartitionReplay partitions = new PartitionReplay(delta);
    partitions.unlinkPartition(partition);
    partitions.exposePartition(
        partition.withDefinition(partition.definition().toBuilder().clearStaging().build()),
        addition.getNewName());
  }

  private Partition getPartition(Table table, long partitionId, boolean isTemporary) {
    Partition partition = delta.partitions.get(partitionId);
    if (partition == null
        || partition.tableId() != table.id()
        || partition.definition().hasStaging() != isTemporary
        || delta.catalog.recycleBin().containsKey(partitionId)) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "Nothing was replaced: partitionId=%d of table '%s' was dropped or replaced concurrently"
              .formatted(partitionId, table.name()));
    }
    return partition;
  }

  private void requireNoPrecommit(String operation, Partition partition) {
    new RecycleReplay(delta).requireNoPrecommit(operation, other -> other.id() == partition.id());
  }
}
