package io.yardmaster.metadata.replay;

import com.google.common.collect.Lists;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.CopySources;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.WriteSummary;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Commit;
import io.yardmaster.metadata.proto.CopyState;
import io.yardmaster.metadata.proto.LoadLabel;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.ResolvedName;
import io.yardmaster.metadata.proto.TableEvents;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;

/** Keeps the {@link CopySources} of partitions and tables. */
record CopyReplay(MetadataDelta delta) {
  void recordCommit(Commit commit) {
    for (LoadLabel label : commit.getLabelsList()) {
      addSources(
          commit, commit.getTableId(), label.getSourceIndexesMap(), label.getResolutionIndex());
    }
    for (ResolvedName name : commit.getResolvedNamesList()) {
      addSources(commit, name.getTableId(), name.getSourceIndexesMap(), name.getResolutionIndex());
    }
  }

  void recordTruncation(Command.Truncate command) {
    if (!isEnabled()) {
      return;
    }
    Table table = delta.catalog.getTable(command.getTableId());
    if (command.getPartitionNamesCount() == 0) {
      putEvents(table, clearRemovals(table).clearEmptyCopySourceIndexes());
      return;
    }
    for (PartitionIndex.Entry entry : table.selectPartitions(command.getPartitionNamesList())) {
      recordReset(entry.id());
    }
    recordRemovals(table, findPreviousIds(table.id(), command.getPartitionNamesList()));
  }

  void recordDrop(Command.DropPartitions command) {
    if (isEnabled()) {
      Table table = delta.catalog.getTable(command.getTableId());
      recordRemovals(table, findPreviousIds(table.id(), command.getNamesList()));
    }
  }

  void recordReplacement(Command.ReplacePartitions command) {
    if (!isEnabled()) {
      return;
    }
    command.getAdditionsList().forEach(addition -> recordReset(addition.getPartitionId()));
    Table table = delta.catalog.getTable(command.getTableId());
    if (command.getStartsNewCopy()) {
      putEvents(table, clearRemovals(table));
    } else {
      recordRemovals(
          table,
          Lists.transform(
              command.getRemovalsList(), Command.ReplacePartitions.Removal::getPartitionId));
    }
  }

  /** Call it after the replacement has inherited the events of the replaced table. */
  void recordSwap(Command.SwapTables command) {
    if (!isEnabled()) {
      return;
    }
    MetadataImage before = delta.transactionStore.image();
    Table replaced = before.catalog().getTable(command.getTableId());
    long loadIndex =
        replaced.partitions().getEntries().stream()
            .mapToLong(entry -> before.getPartition(entry.id()).writes().lastLoadIndex())
            .filter(index -> index > replaced.events().getReplaceIndex())
            .reduce(replaced.events().getPredecessorLoadIndex(), Math::max);
    Table replacement = delta.catalog.getTable(command.getOtherTableId());
    putEvents(replacement, replacement.events().toBuilder().setPredecessorLoadIndex(loadIndex));
  }

  private List<Long> findPreviousIds(long tableId, List<String> partitionNames) {
    Table previous = delta.transactionStore.image().catalog().getTable(tableId);
    return partitionNames.stream().map(name -> previous.getPartition(name).id()).toList();
  }

  /** The copy that filled {@code partitionIds} remains the start of the table's other rows. */
  private void recordRemovals(Table table, List<Long> partitionIds) {
    Map<Long, Long> sourceIndexes = table.events().getRemovedSourceIndexesMap();
    long firstLoadIndex = table.events().getRemovedFirstLoadIndex();
    for (long partitionId : partitionIds) {
      WriteSummary writes = delta.transactionStore.image().getPartition(partitionId).writes();
      sourceIndexes =
          mergeIndexes(table.id(), sourceIndexes, writes.copyState().getSourceIndexesMap());
      firstLoadIndex = selectEarlierIndex(firstLoadIndex, writes.firstLoadIndex());
    }
    putEvents(
        table,
        clearRemovals(table)
            .putAllRemovedSourceIndexes(sourceIndexes)
            .setRemovedFirstLoadIndex(firstLoadIndex));
  }

  private static TableEvents.Builder clearRemovals(Table table) {
    return table.events().toBuilder().clearRemovedSourceIndexes().clearRemovedFirstLoadIndex();
  }

  private void addSources(
      Commit commit, long tableId, Map<Long, Long> sourceIndexes, long resolutionIndex) {
    Table table = delta.catalog.tables().get(tableId);
    if (sourceIndexes.isEmpty() || table == null || !isEnabled()) {
      return;
    }
    // An earlier index is inherited from a table that was once copied from this one.
    boolean readsOwnRows = sourceIndexes.getOrDefault(tableId, -1L) >= resolutionIndex;
    long inheritedLoadIndex = readsOwnRows ? findFirstLoadIndex(table) : 0;
    boolean hasRows = false;
    for (PartitionWrite write : commit.getPartitionsList()) {
      if (Companions.isSegmentWrite(write)) {
        continue;
      }
      Partition partition = delta.getPartition(write.getPartitionId());
      if (partition.tableId() == tableId) {
        hasRows = true;
        WriteSummary writes = partition.writes();
        if (inheritedLoadIndex > 0 && inheritedLoadIndex < writes.firstLoadIndex()) {
          writes = writes.withLoadIndexes(inheritedLoadIndex, writes.lastLoadIndex());
        }
        CopyState state = writes.copyState();
        putState(
            partition.withWrites(writes),
            state.toBuilder()
                .clearSourceIndexes()
                .putAllSourceIndexes(
                    mergeIndexes(tableId, state.getSourceIndexesMap(), sourceIndexes)));
      }
    }
    if (!hasRows) {
      putEvents(
          table,
          table.events().toBuilder()
              .clearEmptyCopySourceIndexes()
              .putAllEmptyCopySourceIndexes(
                  mergeIndexes(
                      tableId, table.events().getEmptyCopySourceIndexesMap(), sourceIndexes)));
    }
  }

  private long findFirstLoadIndex(Table table) {
    return table.partitions().getEntries().stream()
        .mapToLong(entry -> delta.getPartition(entry.id()).writes().firstLoadIndex())
        .reduce(table.events().getRemovedFirstLoadIndex(), CopyReplay::selectEarlierIndex);
  }

  /** An index of 0 is absent. */
  private static long selectEarlierIndex(long first, long second) {
    return first == 0 || second == 0 ? Math.max(first, second) : Math.min(first, second);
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
  private void putEvents(Table table, TableEvents.Builder builder) {
    TableEvents events = builder.build();
    if (!events.equals(table.events())) {
      delta.catalog = delta.catalog.withTable(table.withEvents(events));
    }
  }

  private boolean isEnabled() {
    return delta.toImage().supports(Feature.COPY_SOURCES);
  }
}
