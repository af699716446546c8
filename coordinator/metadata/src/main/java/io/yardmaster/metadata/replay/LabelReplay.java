package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import com.google.common.collect.Iterables;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.history.TransactionStore;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.LabelRelease;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.PurgeLabels;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.TableEvents;
import io.yardmaster.metadata.proto.TableLineage;
import io.yardmaster.metadata.proto.TransactionState;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Releases labels, and records the DDL that changes what a used label means (S7). */
record LabelReplay(MetadataDelta delta) {

  void recordReplacement(Command.SwapTables command) {
    if (!delta.toImage().supports(Feature.LABEL_LIFECYCLE)) {
      return;
    }
    joinLineage(command.getOtherTableId(), command.getTableId(), /* isSwappedOut= */ false);
    if (command.getDropTable()) {
      return;
    }
    if (delta.toImage().supports(Feature.LABEL_LINEAGES)) {
      joinLineage(command.getTableId(), command.getOtherTableId(), /* isSwappedOut= */ true);
    } else {
      inheritEvents(command.getTableId(), command.getOtherTableId());
    }
  }

  private void joinLineage(long tableId, long predecessorId, boolean isSwappedOut) {
    inheritEvents(tableId, predecessorId);
    MetadataImage before = delta.transactionStore.image();
    TableEvents ownEvents =
        before.supports(Feature.LABEL_LINEAGES)
            ? before.catalog().getTable(tableId).events()
            : TableEvents.getDefaultInstance();
    TableLineage lineage =
        TableLineage.newBuilder()
            .setOriginalTableId(delta.transactionStore.getOriginalTableId(predecessorId))
            .setSwappedOut(isSwappedOut)
            .setTruncateIndex(ownEvents.getTruncateIndex())
            .setPartitionRemovalIndex(ownEvents.getPartitionRemovalIndex())
            .build();
    delta.writeTransactionStore(transactionStore -> transactionStore.putLineage(tableId, lineage));
  }

  private void inheritEvents(long tableId, long predecessorId) {
    MetadataImage before = delta.transactionStore.image();
    TableEvents.Builder events =
        before.supports(Feature.LABEL_LINEAGES)
            ? before.catalog().getTable(predecessorId).events().toBuilder()
            : TableEvents.newBuilder();
    putEvents(
        delta.catalog.getTable(tableId),
        events
            .setIrreversibleRemovalIndex(getLastRemovalIndex(events))
            .clearLoaderTxnId()
            .clearEmptyCopySourceIndexes()
            .clearRemovedSourceIndexes()
            .clearRemovedFirstLoadIndex()
            .setReplaceIndex(delta.journalIndex)
            .build());
  }

  void recordTruncation(Command.Truncate command) {
    if (command.getPartitionNamesCount() > 0) {
      recordPartitionRemoval(command.getTableId());
    } else if (delta.toImage().supports(Feature.LABEL_LIFECYCLE)) {
      Table table = delta.catalog.getTable(command.getTableId());
      putEvents(table, table.events().toBuilder().setTruncateIndex(delta.journalIndex).build());
    }
  }

  void recordPartitionRemoval(long tableId) {
    if (delta.toImage().supports(Feature.LABEL_LINEAGES)) {
      Table table = delta.catalog.getTable(tableId);
      putEvents(
          table, table.events().toBuilder().setPartitionRemovalIndex(delta.journalIndex).build());
    }
  }

  /** Reduces the table's removals to those whose partitions are still missing. */
  void recordRecovery(long tableId, long dropIndex) {
    if (!delta.toImage().supports(Feature.LABEL_LINEAGES)) {
      return;
    }
    Table table = delta.catalog.getTable(tableId);
    TableEvents.Builder events = table.events().toBuilder();
    if (dropIndex <= events.getTruncateIndex()) {
      // The recovered partition may hold rows from before the last truncation.
      events.setPartitionRemovalIndex(getLastRemovalIndex(events)).clearTruncateIndex();
    }
    long remainingIndex = events.getIrreversibleRemovalIndex();
    for (RecycledObject object : delta.catalog.recycleBin().values()) {
      Partition partition = delta.partitions.get(object.getId());
      if (partition != null
          && partition.tableId() == tableId
          && hasCommit(partition)
          && !partition.definition().hasStaging()) {
        remainingIndex = Math.max(remainingIndex, object.getDropIndex());
      }
    }
    putEvents(
        table,
        events
            .setPartitionRemovalIndex(Math.min(events.getPartitionRemovalIndex(), remainingIndex))
            .build());
  }

  /** Call it before {@code partition} leaves the recycle bin, if it is there. */
  void recordPurge(Partition partition) {
    Table table = delta.catalog.tables().get(partition.tableId());
    RecycledObject recycled = delta.catalog.recycleBin().get(partition.id());
    long dropIndex = recycled == null ? delta.journalIndex : recycled.getDropIndex();
    if (delta.toImage().supports(Feature.LABEL_LINEAGES)
        && table != null
        && hasCommit(partition)
        && !partition.definition().hasStaging()
        && dropIndex > table.events().getIrreversibleRemovalIndex()) {
      putEvents(table, table.events().toBuilder().setIrreversibleRemovalIndex(dropIndex).build());
    }
  }

  private static boolean hasCommit(Partition partition) {
    return partition.committedVersion() > Partition.INITIAL_VERSION;
  }

  private static long getLastRemovalIndex(TableEvents.Builder events) {
    return Math.max(events.getPartitionRemovalIndex(), events.getTruncateIndex());
  }

  void recordOverwrite(Command.ReplacePartitions command) {
    if (delta.toImage().supports(Feature.LABEL_LINEAGES)) {
      for (Command.ReplacePartitions.Removal removal : command.getRemovalsList()) {
        Partition removed = delta.transactionStore.image().getPartition(removal.getPartitionId());
        for (long partitionId :
            Iterables.concat(List.of(removed.id()), removed.definition().getFormerIdsList())) {
          delta.writeTransactionStore(
              transactionStore -> transactionStore.putOverwrite(partitionId, delta.journalIndex));
        }
      }
    }
  }

  void releaseLabels(Command.ReleaseLabels command) {
    delta.toImage().requireFeature(Feature.LABEL_LIFECYCLE, "CLEAN LABEL");
    Database database = delta.catalog.getDatabase(command.getDatabase());
    LabelRelease release = createRelease(database, command.getForce());
    if (command.hasLabel()) {
      delta
          .transactionStore
          .findLabel(database.id(), command.getLabel())
          .ifPresent(label -> releaseLabel(database, label, release));
      return;
    }
    // A release includes all earlier ones, except that only a forced one includes a forced one.
    Stream<LabelRelease> earlierReleases =
        database.labelReleases().stream()
            .filter(earlier -> !command.getForce() && earlier.getKeptTableIdsCount() == 0);
    delta.catalog =
        delta.catalog.withDatabase(
            database.withLabelReleases(
                Stream.concat(earlierReleases, Stream.of(release)).toList()));
  }

  void purgeLabels(PurgeLabels record) {
    delta.toImage().requireFeature(Feature.LABEL_PURGE, "Purging released labels");
    Database database = delta.catalog.databases().get(record.getDatabaseId());
    if (database == null) {
      return;
    }
    delta.writeTransactionStore(
        transactionStore ->
            record.getLabelsList().forEach(label -> transactionStore.purgeLabel(database, label)));
    if (record.getFinishedReleaseIndex() != 0) {
      delta.catalog =
          delta.catalog.withDatabase(
              database.withLabelReleases(
                  database.labelReleases().stream()
                      .filter(
                          release -> release.getJournalIndex() > record.getFinishedReleaseIndex())
                      .toList()));
    }
  }

  private void releaseLabel(Database database, LabelStatus label, LabelRelease release) {
    require(
        label.getState() != TransactionState.PRECOMMITTED
            && label.getState() != TransactionState.COMMITTED,
        ErrorCode.INVALID_TRANSACTION_STATE,
        "Cannot release label=%s: txnId=%d has state=%s, expected VISIBLE or ABORTED",
        label.getLabel(),
        label.getTxnId(),
        label.getState());
    require(
        label.getState() == TransactionState.ABORTED
            || !delta.transactionStore.keepsLabel(release, label),
        ErrorCode.INVALID_ARGUMENT,
        "Cannot release label=%s: its table may still be used or recovered. Add FORCE to let a retry load its rows a second time",
        label.getLabel());
    delta.writeTransactionStore(
        transactionStore -> transactionStore.removeLabel(database.id(), label.getLabel()));
  }

  private LabelRelease createRelease(Database database, boolean force) {
    Set<Long> keptTableIds = new TreeSet<>();
    if (!force) {
      keptTableIds.add(TransactionStore.UNKNOWN_TABLE_ID);
      for (Table table : delta.catalog.tables().values()) {
        if (table.databaseId() == database.id()) {
          keptTableIds.add(table.id());
          keptTableIds.add(delta.transactionStore.getOriginalTableId(table.id()));
        }
      }
    }
    return LabelRelease.newBuilder()
        .setJournalIndex(delta.journalIndex)
        .addAllUnfinishedTxnIds(delta.transactions.keySet())
        .addAllKeptTableIds(keptTableIds)
        .build();
  }

  private void putEvents(Table table, TableEvents events) {
    delta.catalog = delta.catalog.withTable(table.withEvents(events));
  }
}
