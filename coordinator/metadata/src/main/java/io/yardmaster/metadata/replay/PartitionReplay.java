package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionKeys;
import io.yardmaster.metadata.PartitionStatistics;
import io.yardmaster.metadata.Replica;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.Tablet;
import io.yardmaster.metadata.TabletLayout;
import io.yardmaster.metadata.VersionCounters;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionSizes;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.ReplicaState;
import io.yardmaster.metadata.proto.ReplicasCreated;
import java.util.ArrayList;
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
    List<List<Long>> nodeIdsByBucket =
        Lists.partition(placement.getNodeIdsList(), placement.getReplicationFactor());
    long partitionId = delta.allocateIds(1);
    long tabletId = delta.allocateIds(nodeIdsByBucket.size());
    long replicaId = delta.allocateIds(placement.getNodeIdsCount());
    List<Tablet> tablets = new ArrayList<>();
    for (List<Long> nodeIds : nodeIdsByBucket) {
      List<Replica> replicas = new ArrayList<>();
      for (long nodeId : nodeIds) {
        require(
            delta.nodes.containsKey(nodeId),
            ErrorCode.CONFLICT,
            "The backend with nodeId=%d was dropped concurrently",
            nodeId);
        replicas.add(new Replica(replicaId++, nodeId, ReplicaState.VOTING));
      }
      tablets.add(new Tablet(tabletId++, replicas));
    }
    Partition partition =
        new Partition(
            partitionId,
            tableId,
            definition.toBuilder().setBucketCount(tablets.size()).build(),
            new TabletLayout(delta.journalIndex, placement.getReplicationFactor(), tablets),
            /* created= */ false,
            Partition.INITIAL_VERSION,
            Partition.INITIAL_VERSION,
            PartitionStatistics.EMPTY);
    if (placement.getTabletCounters() && delta.toImage().allowsTabletCounters()) {
      VersionCounters counters = VersionCounters.createInitial(tablets.size());
      partition = partition.withCounters(counters, counters);
    }
    linkPartition(partition, definition.getName());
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

  void unlinkPartition(Partition partition) {
    Table table = delta.catalog.getTable(partition.tableId());
    delta.catalog =
        delta.catalog.withTable(
            table.withPartitions(
                table
                    .partitions()
                    .minus(new PartitionIndex.Entry(partition.id(), partition.definition()))));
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
