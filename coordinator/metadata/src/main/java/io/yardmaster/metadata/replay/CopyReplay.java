package io.yardmaster.metadata.replay;

import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.CopySources;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CopyState;
import io.yardmaster.metadata.proto.PartitionWrite;
import java.util.Map;
import java.util.SortedMap;

/** Keeps the {@link CopySources} of partitions and tables. */
record CopyReplay(MetadataDelta delta) {
  void recordCommit(Commit commit) {
    commit
        .getLabelsList()
        .forEach(label -> addSources(commit, commit.getTableId(), label.getSourceIndexesMap()));
    commit
        .getResolvedNamesList()
        .forEach(name -> addSources(commit, name.getTableId(), name.getSourceIndexesMap()));
  }

  void recordTruncation(Command.Truncate command) {
    if (!isEnabled()) {
      return;
    }
    Table table = delta.catalog.getTable(command.getTableId());
    if (command.getPartitionNamesCount() == 0) {
      putEmptyCopySources(table, Map.of());
      return;
    }
    for (PartitionIndex.Entry entry : table.selectPartitions(command.getPartitionNamesList())) {
      recordReset(entry.id());
    }
  }

  void recordReplacement(Command.ReplacePartitions command) {
    if (isEnabled()) {
      command.getAdditionsList().forEach(addition -> recordReset(addition.getPartitionId()));
    }
  }

  private void addSources(Commit commit, long tableId, Map<Long, Long> sourceIndexes) {
    if (sourceIndexes.isEmpty() || !isEnabled()) {
      return;
    }
    boolean hasRows = false;
    for (PartitionWrite write : commit.getPartitionsList()) {
      if (Companions.isSegmentWrite(write)) {
        continue;
      }
      Partition partition = delta.getPartition(write.getPartitionId());
      if (partition.tableId() == tableId) {
        hasRows = true;
        CopyState state = partition.writes().copyState();
        putState(
            partition,
            state.toBuilder()
                .clearSourceIndexes()
                .putAllSourceIndexes(
                    mergeIndexes(tableId, state.getSourceIndexesMap(), sourceIndexes)));
      }
    }
    Table table = delta.catalog.tables().get(tableId);
    if (!hasRows && table != null) {
      putEmptyCopySources(
          table,
          mergeIndexes(tableId, table.events().getEmptyCopySourceIndexesMap(), sourceIndexes));
    }
  }

  /** Omits the tables that {@code tableId} can never replace: itself, and purged ones. */
  private Map<Long, Long> mergeIndexes(
      long tableId, Map<Long, Long> stored, Map<Long, Long> added) {
    SortedMap<Long, Long> result = CopySources.mergeIndexes(stored, added);
    result.keySet().removeIf(id -> id == tableId || !delta.catalog.tables().containsKey(id));
    return result;
  }

  private void recordReset(long partitionId) {
    Partition partition = delta.getPartition(partitionId);
    putState(
        partition, partition.writes().copyState().toBuilder().setResetIndex(delta.journalIndex));
  }

  private void putState(Partition partition, CopyState.Builder state) {
    delta.putPartition(partition.withWrites(partition.writes().withCopyState(state.build())));
  }

  /** A changed table invalidates its plans, so an equal one is not stored. */
  private void putEmptyCopySources(Table table, Map<Long, Long> sourceIndexes) {
    if (!sourceIndexes.equals(table.events().getEmptyCopySourceIndexesMap())) {
      delta.catalog =
          delta.catalog.withTable(
              table.withEvents(
                  table.events().toBuilder()
                      .clearEmptyCopySourceIndexes()
                      .putAllEmptyCopySourceIndexes(sourceIndexes)
                      .build()));
    }
  }

  private boolean isEnabled() {
    return delta.toImage().supports(Feature.COPY_SOURCES);
  }
}
