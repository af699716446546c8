package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionKeys;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.VersionCounters;
import io.yardmaster.metadata.WriteSummary;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionSizes;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.ReplicasCreated;
import java.util.List;
import java.util.Optional;

/** Creates and renames partitions. To link a partition gives it its name and keys in its table. */
record PartitionReplay(MetadataDelta delta) {
  void addPartitions(Command.AddPartitions command, List<Placement> placements) {
    for (int index = 0; index < command.getPartitionsCount(); index++) {
      Table table = delta.catalog.getTable(command.getTableId());
      PartitionDefinition definition = resolveBounds(table, command.getPartitions(index));
      if (!command.getSkipExisting() || table.partitions().findConflicting(definition).isEmpty()) {
        createPartition(table.id(), definition, placements.get(index));
      }
    }
  }

  void renamePartition(Command.RenamePartition command) {
    Partition partition = getPartition(command.getTableId(), command.getName());
    unlinkPartition(partition);
    linkPartition(partition, command.getNewName());
  }

  void updateSizes(PartitionSizes record) {
    delta.toImage().requireFeature(Feature.PARTITION_STATISTICS, "Recording partition sizes");
    for (PartitionSizes.Size size : record.getSizesList()) {
      Partition partition = delta.partitions.get(size.getPartitionId());
      if (partition != null) {
        delta.putPartition(partition.withStatistics(partition.statistics().withSize(size)));
      }
    }
  }

  void markCreated(ReplicasCreated record) {
    for (long partitionId : record.getPartitionIdsList()) {
      Partition partition = delta.partitions.get(partitionId);
      if (partition != null) {
        delta.putPartition(partition.withReplicasCreated());
      }
    }
  }

  void createPartition(long tableId, PartitionDefinition definition, Placement placement) {
    linkPartition(allocatePartition(tableId, definition, placement), definition.getName());
  }

  /** Returns an empty partition with new ids, which is not yet in the image. */
  Partition allocatePartition(long tableId, PartitionDefinition definition, Placement placement) {
    long[] nodeIds = readNodeIds(placement);
    int bucketCount = Math.ceilDiv(nodeIds.length, placement.getReplicationFactor());
    long partitionId = delta.allocateIds(1);
    long firstTabletId = delta.allocateIds(bucketCount);
    long firstReplicaId = delta.allocateIds(nodeIds.length);
    Partition partition =
        new Partition(
            partitionId,
            tableId,
            definition.toBuilder()
                .setBucketCount(bucketCount)
                .clearFormerIds()
                .setReplicationFactor(
                    new ReplicationReplay(delta).resolveFactor(tableId, definition, placement))
                .build(),
            new TabletLayout(
                delta.journalIndex,
                placement.getReplicationFactor(),
                firstTabletId,
                firstReplicaId,
                nodeIds),
            /* created= */ false,
            Partition.INITIAL_VERSION,
            Partition.INITIAL_VERSION,
            PartitionStatistics.EMPTY);
    if (placement.getTabletCounters() && delta.toImage().allowsTabletCounters()) {
      VersionCounters counters = VersionCounters.createInitial(bucketCount);
      partition = partition.withCounters(counters, counters);
    }
    return partition;
  }

  Partition getPartition(long tableId, String name) {
    return delta.getPartition(delta.catalog.getTable(tableId).getPartition(name).id());
  }

  void linkPartition(Partition partition, String name) {
    Table table = delta.catalog.getTable(partition.tableId());
    PartitionDefinition definition = partition.definition().toBuilder().setName(name).build();
    Optional<String> conflict =
        table
            .partitions()
            .findConflicting(definition)
            .map(
                other ->
                    other.name().equals(name)
                        ? "already exists"
                        : "overlaps partition '%s'".formatted(other.name()));
    if (conflict.isPresent()) {
      throw new YardmasterException(
          ErrorCode.PARTITION_EXISTS,
          "Partition '%s' of table '%s' %s".formatted(name, table.name(), conflict.get()));
    }
    delta.putPartition(partition.withDefinition(definition));
    delta.catalog =
        delta.catalog.withTable(
            table.withPartitions(
                table.partitions().plus(new PartitionIndex.Entry(partition.id(), definition))));
  }

  /** Links a regular partition whose rows no query could read so far, which counts as a load. */
  void exposePartition(Partition partition, String name) {
    linkPartition(recordVisibleLoad(partition), name);
  }

  /** Returns {@code partition} with this record as its {@link WriteSummary#lastLoadIndex}. */
  Partition recordVisibleLoad(Partition partition) {
    WriteSummary writes = partition.writes();
    return delta.toImage().supports(Feature.LOAD_INDEXES)
        ? partition.withWrites(writes.withLoadIndexes(writes.firstLoadIndex(), delta.journalIndex))
        : partition;
  }

  void unlinkPartition(Partition partition) {
    Table table = delta.catalog.getTable(partition.tableId());
    delta.catalog =
        delta.catalog.withTable(
            table.withPartitions(
                table
                    .partitions()
                    .minus(new PartitionIndex.Entry(partition.id(), partition.definition()))));
  }

  private long[] readNodeIds(Placement placement) {
    long[] nodeIds = new long[placement.getNodeIdsCount()];
    int replicationFactor = placement.getReplicationFactor();
    for (int slot = 0; slot < nodeIds.length; slot++) {
      nodeIds[slot] = placement.getNodeIds(slot);
      // Most buckets have the nodes of the previous one.
      if (slot < replicationFactor || nodeIds[slot] != nodeIds[slot - replicationFactor]) {
        require(
            delta.nodes.containsKey(nodeIds[slot]),
            ErrorCode.CONFLICT,
            "The backend with nodeId=%d was dropped concurrently",
            nodeIds[slot]);
      }
    }
    return nodeIds;
  }

  /** Checks that the definition fits the table, and derives the lower bound of VALUES LESS THAN. */
  private static PartitionDefinition resolveBounds(Table table, PartitionDefinition definition) {
    Partitioning.Kind kind = table.definition().getPartitioning().getKind();
    require(
        (kind == Partitioning.Kind.LIST) == (definition.getListKeysCount() > 0),
        ErrorCode.INVALID_ARGUMENT,
        "Partition '%s' does not fit the partitioning %s of table '%s'",
        definition.getName(),
        kind,
        table.name());
    if (kind != Partitioning.Kind.RANGE) {
      return definition;
    }
    PartitionDefinition range = table.partitions().resolveLowerBound(definition);
    require(
        PartitionKeys.isBelowUpperBound(range.getLowerBound(), range),
        ErrorCode.INVALID_ARGUMENT,
        "The lower bound of partition '%s' is not below its upper bound",
        definition.getName());
    return range;
  }
}
