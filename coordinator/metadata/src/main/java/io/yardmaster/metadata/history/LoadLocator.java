package io.yardmaster.metadata.history;

import com.google.common.collect.Iterables;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TableLineage;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.LongStream;

/**
 * Follows loads through replacements of their tables and partitions (S7). A load belongs to the
 * {@link TableLineage} that its table had at the time. If that table then replaced another, as a
 * staging table does, the load belongs to that one's lineage too.
 *
 * <p>An instance caches what it reads, for one scan of labels on one thread.
 */
public final class LoadLocator {
  private final History history;
  private final Catalog catalog;
  private final Map<Long, NavigableMap<Long, TableLineage>> lineagesByTableId = new HashMap<>();
  private final Map<Long, List<Table>> tablesByLineageId = new HashMap<>();

  /** A lineage that has had a load since {@code journalIndex}. */
  private record Membership(long lineageId, long journalIndex) {}

  public LoadLocator(History history) {
    this.history = history;
    catalog = history.image().catalog();
  }

  /** Returns {@code transaction} without the partitions that only its other loads wrote. */
  public static TransactionStatus restrictToLabel(
      TransactionStatus transaction, LabelStatus label) {
    if (label.getPartitionIdsCount() == 0 || label.getTxnId() != transaction.getTxnId()) {
      return transaction;
    }
    return transaction.toBuilder()
        .clearPartitions()
        .addAllPartitions(
            Iterables.filter(
                transaction.getPartitionsList(),
                write ->
                    Collections.binarySearch(label.getPartitionIdsList(), write.getPartitionId())
                        >= 0))
        .build();
  }

  /** Returns whether the table that answers for {@code load} is gone, or has lost all its rows. */
  public boolean isRemoved(TransactionStatus load) {
    return load.getTableId() != History.UNKNOWN_TABLE_ID
        && findTable(load.getTableId(), load.getJournalIndex())
            .or(() -> findReplacedTable(load.getReplacedTableId()))
            .map(table -> getPresence(load, table) == LoadPresence.REMOVED)
            .orElse(true);
  }

  /** A manifest has no lineages, so it assigns each label to the table that answers for it. */
  long getExportedTableId(LabelStatus label) {
    long tableId = label.getTableId();
    if (label.getState() != TransactionState.VISIBLE && catalog.tables().containsKey(tableId)) {
      return tableId;
    }
    // Reading the transaction is a random access, and matters only if the lineage has changed.
    long loadIndex =
        getLineages(tableId).isEmpty()
            ? 0
            : history.getTransaction(label.getTxnId()).getJournalIndex();
    return findTable(tableId, loadIndex)
        .or(() -> findReplacedTable(label.getReplacedTableId()))
        .map(Table::id)
        .orElse(tableId);
  }

  /** The table that received an imported load answers for it again once its successor is gone. */
  private Optional<Table> findReplacedTable(long replacedTableId) {
    return replacedTableId == 0 ? Optional.empty() : findTable(replacedTableId, /* loadIndex= */ 0);
  }

  /** Returns the lineages that a load into {@code tableId} at {@code loadIndex} belongs to. */
  LongStream streamLineageIds(long tableId, long loadIndex) {
    return listMemberships(tableId, loadIndex).stream().mapToLong(Membership::lineageId);
  }

  LoadPresence getPresence(TransactionStatus load, Table table) {
    LoadPresence presence = getPresenceByLineage(load, table);
    return presence == LoadPresence.OTHER_TABLE && load.getReplacedTableId() != 0
        ? getPresenceByLineage(
            load.toBuilder().setTableId(load.getReplacedTableId()).build(), table)
        : presence;
  }

  private LoadPresence getPresenceByLineage(TransactionStatus load, Table table) {
    long loadIndex = load.getJournalIndex();
    long replaceIndex = table.events().getReplaceIndex();
    if (load.getTableId() == History.UNKNOWN_TABLE_ID) {
      return getPresenceSince(loadIndex, load, table);
    }
    boolean isOwnTable = load.getTableId() == table.id();
    if (replaceIndex <= loadIndex) {
      return isOwnTable
          ? getPresenceInPartitions(loadIndex, load, table)
          : LoadPresence.OTHER_TABLE;
    }
    if (isOwnTable && Objects.equals(getLineages(table.id()).higherKey(loadIndex), replaceIndex)) {
      return getPresenceInPartitions(replaceIndex, load, table);
    }
    long lineageId = getLineageId(table.id(), Long.MAX_VALUE);
    return listMemberships(load.getTableId(), loadIndex).stream()
        .filter(membership -> membership.lineageId() == lineageId)
        .findFirst()
        .map(membership -> getPresenceInLineage(membership, load, table))
        .orElse(LoadPresence.OTHER_TABLE);
  }

  /** A staging table may have lost the rows before it joined the lineage. */
  private LoadPresence getPresenceInLineage(
      Membership membership, TransactionStatus load, Table table) {
    TableLineage joined =
        getLineages(load.getTableId())
            .getOrDefault(membership.journalIndex(), TableLineage.getDefaultInstance());
    if (joined.getTruncateIndex() > load.getJournalIndex()) {
      return LoadPresence.REMOVED;
    }
    LoadPresence presence = getPresenceSince(membership.journalIndex(), load, table);
    return presence == LoadPresence.PRESENT
            && load.getPartitionsCount() > 0
            && joined.getPartitionRemovalIndex() > load.getJournalIndex()
        ? LoadPresence.POSSIBLY_REMOVED
        : presence;
  }

  /** Decides by the table's events alone, for rows whose current partitions are unknown. */
  private static LoadPresence getPresenceSince(
      long journalIndex, TransactionStatus load, Table table) {
    if (table.events().getTruncateIndex() > journalIndex) {
      return LoadPresence.REMOVED;
    }
    return load.getPartitionsCount() > 0 && table.events().getPartitionRemovalIndex() > journalIndex
        ? LoadPresence.POSSIBLY_REMOVED
        : LoadPresence.PRESENT;
  }

  private LoadPresence getPresenceInPartitions(
      long journalIndex, TransactionStatus load, Table table) {
    if (load.getPartitionsCount() == 0) {
      return getPresenceSince(journalIndex, load, table);
    }
    Set<LoadPresence> presences = EnumSet.noneOf(LoadPresence.class);
    for (PartitionWrite write : load.getPartitionsList()) {
      long partitionId = write.getPartitionId();
      presences.add(
          history.image().partitions().containsKey(partitionId)
                  && !catalog.recycleBin().containsKey(partitionId)
              ? LoadPresence.PRESENT
              : history
                  .findOverwriteIndex(partitionId)
                  .map(index -> getPresenceSince(Math.max(index, journalIndex), load, table))
                  .orElse(LoadPresence.REMOVED));
    }
    if (presences.contains(LoadPresence.REMOVED)) {
      return presences.size() == 1 ? LoadPresence.REMOVED : LoadPresence.PARTLY_REMOVED;
    }
    return presences.contains(LoadPresence.POSSIBLY_REMOVED)
        ? LoadPresence.POSSIBLY_REMOVED
        : LoadPresence.PRESENT;
  }

  /** Returns the live table that answers for a load into {@code tableId} at {@code loadIndex}. */
  private Optional<Table> findTable(long tableId, long loadIndex) {
    Optional<Table> ownTable = catalog.findTable(tableId);
    for (Membership membership : listMemberships(tableId, loadIndex)) {
      if (ownTable.isPresent() && getLineageId(tableId, Long.MAX_VALUE) == membership.lineageId()) {
        return ownTable;
      }
      List<Table> tables =
          tablesByLineageId.computeIfAbsent(membership.lineageId(), this::listSuccessors);
      if (!tables.isEmpty()) {
        return Optional.of(tables.getLast());
      }
    }
    return ownTable;
  }

  private List<Table> listSuccessors(long lineageId) {
    return catalog.tables().values().stream()
        .filter(
            table ->
                table.events().getReplaceIndex() > 0
                    && catalog.findTable(table.id()).isPresent()
                    && getLineageId(table.id(), Long.MAX_VALUE) == lineageId)
        .toList();
  }

  /** Returns the lineages of a load. The first is the one that its rows were meant for. */
  private List<Membership> listMemberships(long tableId, long loadIndex) {
    Membership named = new Membership(getLineageId(tableId, loadIndex), loadIndex);
    Map.Entry<Long, TableLineage> next = getLineages(tableId).higherEntry(loadIndex);
    if (next == null || next.getValue().getSwappedOut()) {
      return List.of(named);
    }
    Membership joined = new Membership(next.getValue().getOriginalTableId(), next.getKey());
    Map.Entry<Long, TableLineage> previous = getLineages(tableId).floorEntry(loadIndex);
    boolean wasStagingTable = previous == null || previous.getValue().getSwappedOut();
    return wasStagingTable ? List.of(joined, named) : List.of(named, joined);
  }

  private long getLineageId(long tableId, long journalIndex) {
    Map.Entry<Long, TableLineage> entry = getLineages(tableId).floorEntry(journalIndex);
    return entry == null ? tableId : entry.getValue().getOriginalTableId();
  }

  private NavigableMap<Long, TableLineage> getLineages(long tableId) {
    return lineagesByTableId.computeIfAbsent(tableId, history::getLineages);
  }
}
