package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Rewrites;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Creates and purges {@link Companions}, and records for which partitions they are complete. */
record CompanionReplay(MetadataDelta delta) {

  /** Gives the table exactly the indexes that its definition lists. */
  void updateIndexes(long tableId, List<Placement> placements) {
    Table table = getTable(tableId);
    List<Integer> columnIds = table.definition().getIndexedColumnIdsList();
    if (!columnIds.isEmpty()) {
      delta.toImage().requireFeature(Feature.COMPANIONS, "An index");
      columnIds.forEach(table::getColumn);
    }
    purgeCompanions(tableId, companion -> !columnIds.contains(companion.getIndexedColumnId()));
    List<Integer> addedIds = Companions.listColumnsWithoutIndex(table, delta.toImage());
    require(
        addedIds.size() == placements.size(),
        ErrorCode.CONFLICT,
        "The indexes of table '%s' changed concurrently",
        table.name());
    for (int index = 0; index < addedIds.size(); index++) {
      addCompanion(
          tableId,
          Companion.newBuilder().setIndexedColumnId(addedIds.get(index)),
          placements.get(index));
    }
  }

  void addSegment(Command.AddSegment command, List<Placement> placements) {
    Companion.Builder companion =
        getCompanion(command.getTableId(), command.getCompanionId()).toBuilder();
    createSegment(command.getTableId(), companion, placements.getFirst());
    purgeUnusedSegments(companion);
    putCompanion(command.getTableId(), companion.build());
  }

  void completeCompanion(Command.CompleteCompanion command) {
    Companion.Builder companion =
        getCompanion(command.getTableId(), command.getCompanionId()).toBuilder();
    command
        .getVersionsByPartitionIdMap()
        .forEach(
            (partitionId, version) -> {
              if (companion.getMissedVersionsOrDefault(partitionId, 0) <= version) {
                companion.removeMissedVersions(partitionId);
              }
            });
    putCompanion(command.getTableId(), companion.build());
  }

  /**
   * Call it once {@code transaction} has its versions.
   *
   * @param transaction with the writes that its writer listed, also those to purged partitions
   */
  void recordCommit(TransactionStatus transaction, List<Long> maintainedIds) {
    for (long tableId : TransactionTables.listIds(transaction)) {
      for (Companion companion : listCompanions(tableId)) {
        Companion.Builder updated = companion.toBuilder();
        boolean isMaintained = maintainedIds.contains(companion.getId());
        for (PartitionWrite write : transaction.getPartitionsList()) {
          if (write.getCompanionId() == companion.getId()) {
            isMaintained &= addBasePartitions(updated, write);
          }
        }
        if (!isMaintained) {
          for (PartitionWrite write : transaction.getPartitionsList()) {
            Partition partition = delta.partitions.get(write.getPartitionId());
            if (partition != null
                && partition.tableId() == tableId
                && !Companions.isSegment(partition)
                && !Rewrites.isTarget(partition)) {
              updated.putMissedVersions(partition.id(), partition.committedVersion());
            }
          }
        }
        if (!updated.build().equals(companion)) {
          putCompanion(tableId, updated.build());
        }
      }
    }
  }

  /** Records that no companion has the data of {@code partition}. */
  void markIncomplete(Partition partition) {
    for (Companion companion : listCompanions(partition.tableId())) {
      if (!partition.isEmpty()) {
        putCompanion(
            partition.tableId(),
            companion.toBuilder()
                .putMissedVersions(partition.id(), partition.committedVersion())
                .build());
      }
    }
  }

  /** The discarded rows may be those of a segment, so the master creates its companion anew. */
  void recordDiscard(TransactionStatus transaction) {
    Set<Long> companionIds =
        Set.copyOf(
            Lists.transform(transaction.getPartitionsList(), PartitionWrite::getCompanionId));
    for (long tableId : TransactionTables.listIds(transaction)) {
      purgeCompanions(tableId, companion -> companionIds.contains(companion.getId()));
    }
  }

  /** Purges the segments that had data only for {@code partition}, unless they take writes. */
  void recordPurge(Partition partition) {
    for (Companion companion : listCompanions(partition.tableId())) {
      Companion.Builder updated = companion.toBuilder().removeMissedVersions(partition.id());
      for (Companion.Segment.Builder segment : updated.getSegmentsBuilderList()) {
        List<Long> baseIds = new ArrayList<>(segment.getBasePartitionIdsList());
        if (baseIds.remove(partition.id())) {
          segment
              .clearBasePartitionIds()
              .addAllBasePartitionIds(baseIds)
              .setPurgedPartitionCount(segment.getPurgedPartitionCount() + 1);
        }
      }
      purgeUnusedSegments(updated);
      putCompanion(partition.tableId(), updated.build());
    }
  }

  void purgeCompanions(long tableId, Predicate<Companion> isPurged) {
    for (Companion companion : listCompanions(tableId)) {
      if (isPurged.test(companion)) {
        companion
            .getSegmentsList()
            .forEach(segment -> delta.purgePartition(segment.getPartitionId()));
        updateCompanions(tableId, companions -> companions.remove(companion));
      }
    }
  }

  private void addCompanion(long tableId, Companion.Builder companion, Placement placement) {
    companion.setId(delta.allocateIds(1));
    for (long partitionId : new RecycleReplay(delta).listPartitionIds(getTable(tableId))) {
      long version = delta.getPartition(partitionId).committedVersion();
      if (version > Partition.INITIAL_VERSION) {
        companion.putMissedVersions(partitionId, version);
      }
    }
    createSegment(tableId, companion, placement);
    updateCompanions(tableId, companions -> companions.add(companion.build()));
  }

  private void createSegment(long tableId, Companion.Builder companion, Placement placement) {
    PartitionDefinition definition =
        PartitionDefinition.newBuilder()
            .setName("segment_" + delta.cluster.getNextId())
            .setCompanionId(companion.getId())
            .build();
    Partition segment =
        new PartitionReplay(delta).allocatePartition(tableId, definition, placement);
    delta.putPartition(segment);
    companion.addSegmentsBuilder().setPartitionId(segment.id());
  }

  private void purgeUnusedSegments(Companion.Builder companion) {
    for (int index = companion.getSegmentsCount() - 2; index >= 0; index--) {
      if (companion.getSegments(index).getBasePartitionIdsCount() == 0) {
        delta.purgePartition(companion.getSegments(index).getPartitionId());
        companion.removeSegments(index);
      }
    }
  }

  /** Returns false if the segment of {@code write} has been purged. */
  private boolean addBasePartitions(Companion.Builder companion, PartitionWrite write) {
    for (int index = 0; index < companion.getSegmentsCount(); index++) {
      Companion.Segment segment = companion.getSegments(index);
      if (segment.getPartitionId() != write.getPartitionId()) {
        continue;
      }
      List<Long> addedIds =
          write.getBasePartitionIdsList().stream()
              .filter(id -> Collections.binarySearch(segment.getBasePartitionIdsList(), id) < 0)
              .filter(delta.partitions::containsKey)
              .toList();
      if (!addedIds.isEmpty()) {
        SortedSet<Long> baseIds = new TreeSet<>(segment.getBasePartitionIdsList());
        baseIds.addAll(addedIds);
        companion.setSegments(
            index, segment.toBuilder().clearBasePartitionIds().addAllBasePartitionIds(baseIds));
      }
      return true;
    }
    return false;
  }

  private Companion getCompanion(long tableId, long companionId) {
    delta.toImage().requireFeature(Feature.COMPANIONS, "An index");
    return getTable(tableId)
        .findCompanion(companionId)
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.CONFLICT, "companionId=%d was dropped".formatted(companionId)));
  }

  private void putCompanion(long tableId, Companion companion) {
    updateCompanions(
        tableId,
        companions ->
            companions.replaceAll(other -> other.getId() == companion.getId() ? companion : other));
  }

  private void updateCompanions(long tableId, Consumer<List<Companion>> update) {
    Table table = getTable(tableId);
    List<Companion> companions = new ArrayList<>(table.companions());
    update.accept(companions);
    delta.catalog = delta.catalog.withTable(table.withCompanions(companions));
  }

  private List<Companion> listCompanions(long tableId) {
    Table table = delta.catalog.tables().get(tableId);
    return table == null ? List.of() : table.companions();
  }

  /** Also returns a recycled table. */
  private Table getTable(long tableId) {
    Table table = delta.catalog.tables().get(tableId);
    return table == null ? delta.catalog.getTable(tableId) : table;
  }
}
