package io.yardmaster.metadata.history;

import com.google.common.base.Suppliers;
import com.google.common.collect.Iterables;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Companions;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TransactionTables;
import io.yardmaster.metadata.proto.LabelStatus;
import io.yardmaster.metadata.proto.PartitionWrite;
import io.yardmaster.metadata.proto.TableLineage;
import io.yardmaster.metadata.proto.TransactionState;
import io.yardmaster.metadata.proto.TransactionStatus;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * Follows loads through replacements of their tables and partitions (S7). A load belongs to the
 * {@link TableLineage} that its table had at the time. If that table then replaced another, as a
 * staging table does, the load belongs to that one's lineage too.
 *
 * <p>An instance caches what it reads, for one scan of labels on one thread.
 */
public final class LabelLineageResolver {
  /** Each replacement can recycle a table, and a page of exported labels must fit one message. */
  private static final int MAX_RECYCLED_SUCCESSORS = 8;

  private final TransactionStore transactionStore;
  private final Catalog catalog;
  private final Map<Long, NavigableMap<Long, TableLineage>> lineagesByTableId = new HashMap<>();
  private final Map<Long, Boolean> isLoadedByTableId = new HashMap<>();
  private final Supplier<Map<Long, List<Table>>> tablesByLineageId =
      Suppliers.memoize(() -> indexSuccessors(/* isRecycled= */ false, Table::id));
  private final Supplier<Map<Long, List<Table>>> recycledTablesByLineageId =
      Suppliers.memoize(
          () -> indexSuccessors(/* isRecycled= */ true, table -> table.events().getReplaceIndex()));

  /** A lineage that has had a load since {@code journalIndex}. */
  private record Membership(long lineageId, long journalIndex) {}

  public LabelLineageResolver(TransactionStore transactionStore) {
    this.transactionStore = transactionStore;
    catalog = transactionStore.image().catalog();
  }

  /** Returns {@code transaction} without the partitions that only its other loads wrote. */
  public static TransactionStatus restrictToLabel(
      TransactionStatus transaction, LabelStatus label) {
    return label.getTxnId() == transaction.getTxnId()
        ? restrictToPartitions(transaction, label.getPartitionIdsList())
        : transaction;
  }

  /** {@code partitionIds} is ascending, or empty for all. */
  static TransactionStatus restrictToPartitions(
      TransactionStatus transaction, List<Long> partitionIds) {
    return partitionIds.isEmpty()
        ? Companions.removeSegmentWrites(transaction)
        : TransactionTables.restrictToWrites(
            transaction,
            transaction.getPartitionsList().stream()
                .filter(
                    write -> Collections.binarySearch(partitionIds, write.getPartitionId()) >= 0)
                .toList());
  }

  /** Returns whether each table that answers for {@code load} is gone, or has lost all its rows. */
  public boolean isRemoved(TransactionStatus load) {
    return TransactionTables.splitByTable(Companions.removeSegmentWrites(load)).stream()
        .allMatch(this::isRemovedFromTable);
  }

  private boolean isRemovedFromTable(TransactionStatus load) {
    return load.getTableId() != TransactionStore.UNKNOWN_TABLE_ID
        && findTable(load.getTableId(), load.getJournalIndex())
            .or(() -> findFirstTable(load.getReplacedTableIdsList(), /* loadIndex= */ 0))
            .map(table -> getPresence(load, table) == LabelRowState.REMOVED)
            .orElse(true);
  }

  /** A manifest has no lineages, so it assigns each label to the table that answers for it. */
  long getExportedTableId(LabelStatus label) {
    long tableId = label.getTableId();
    if (label.getState() != TransactionState.VISIBLE) {
      for (long writtenId :
          TransactionTables.listIds(
              restrictToLabel(transactionStore.getTransaction(label.getTxnId()), label))) {
        if (catalog.tables().containsKey(writtenId)) {
          return writtenId;
        }
      }
    }
    return findTable(tableId, getLoadIndex(label))
        .or(() -> findFirstTable(label.getOtherTableIdsList(), getLoadIndex(label)))
        .map(Table::id)
        .orElseGet(
            () ->
                catalog.tables().containsKey(tableId)
                    ? tableId
                    : listOtherTableIds(label, tableId).stream().findFirst().orElse(tableId));
  }

  /**
   * Returns the tables besides {@code exportedTableId} that may have the rows of {@code label}: the
   * live and recycled tables that joined one of its lineages after the load, and the table that
   * received the load.
   */
  List<Long> listOtherTableIds(LabelStatus label, long exportedTableId) {
    Set<Long> tableIds = new LinkedHashSet<>();
    long loadIndex = getLoadIndex(label);
    for (long loadedId :
        Iterables.concat(List.of(label.getTableId()), label.getOtherTableIdsList())) {
      for (Membership membership : listMemberships(loadedId, loadIndex)) {
        Stream.concat(
                getSuccessors(membership.lineageId()).stream(),
                streamRecycledSuccessors(membership.lineageId()))
            .filter(table -> table.events().getReplaceIndex() > loadIndex)
            .forEach(table -> tableIds.add(table.id()));
      }
      tableIds.add(loadedId);
    }
    Supplier<TransactionStatus> load =
        Suppliers.memoize(() -> transactionStore.getTransaction(label.getTxnId()));
    return tableIds.stream()
        .filter(id -> id != exportedTableId)
        .flatMap(id -> Stream.ofNullable(catalog.tables().get(id)))
        .filter(
            table ->
                load.get().getOtherTableIdsList().contains(table.id())
                    || getPresence(load.get(), table) != LabelRowState.REMOVED)
        .map(Table::id)
        .toList();
  }

  /** Reading the transaction is a random access, and matters only if the lineage has changed. */
  private long getLoadIndex(LabelStatus label) {
    return getLineages(label.getTableId()).isEmpty() && label.getOtherTableIdsCount() == 0
        ? 0
        : transactionStore.getTransaction(label.getTxnId()).getJournalIndex();
  }

  /** The other tables of a load answer for it once the first one is gone. */
  private Optional<Table> findFirstTable(List<Long> tableIds, long loadIndex) {
    return tableIds.stream().flatMap(tableId -> findTable(tableId, loadIndex).stream()).findFirst();
  }

  /** Returns the lineages that a load into {@code tableId} at {@code loadIndex} belongs to. */
  LongStream streamLineageIds(long tableId, long loadIndex) {
    return listMemberships(tableId, loadIndex).stream().mapToLong(Membership::lineageId);
  }

  /**
   * Of a load into several tables, the part that was written to {@code table} itself goes first.
   * After a swap it also answers for the part of the table that it replaced, which may be gone.
   */
  LabelRowState getPresence(TransactionStatus load, Table table) {
    return TransactionTables.splitByTable(Companions.removeSegmentWrites(load)).stream()
        .sorted(Comparator.comparing(part -> part.getTableId() != table.id()))
        .map(part -> getPresenceOfPart(part, table))
        .filter(presence -> presence != LabelRowState.OTHER_TABLE)
        .reduce(
            (first, other) ->
                first == LabelRowState.PRESENT && other != LabelRowState.PRESENT
                    ? LabelRowState.POSSIBLY_REMOVED
                    : first)
        .orElse(LabelRowState.OTHER_TABLE);
  }

  private LabelRowState getPresenceOfPart(TransactionStatus load, Table table) {
    LabelRowState presence = getPresenceByLineage(load, table);
    for (long tableId : load.getReplacedTableIdsList()) {
      if (presence == LabelRowState.OTHER_TABLE) {
        presence = getPresenceByLineage(load.toBuilder().setTableId(tableId).build(), table);
      }
    }
    return presence;
  }

  private LabelRowState getPresenceByLineage(TransactionStatus load, Table table) {
    long loadIndex = load.getJournalIndex();
    long replaceIndex = table.events().getReplaceIndex();
    if (load.getTableId() == TransactionStore.UNKNOWN_TABLE_ID) {
      return getPresenceSince(loadIndex, load, table);
    }
    boolean isOwnTable = load.getTableId() == table.id();
    if (replaceIndex <= loadIndex) {
      return isOwnTable
          ? getPresenceInPartitions(loadIndex, load, table)
          : LabelRowState.OTHER_TABLE;
    }
    if (isOwnTable && Objects.equals(getLineages(table.id()).higherKey(loadIndex), replaceIndex)) {
      return getPresenceInPartitions(replaceIndex, load, table);
    }
    long lineageId = getLineageId(table.id(), Long.MAX_VALUE);
    return listMemberships(load.getTableId(), loadIndex).stream()
        .filter(membership -> membership.lineageId() == lineageId)
        .findFirst()
        .map(membership -> getPresenceInLineage(membership, load, table))
        .orElse(LabelRowState.OTHER_TABLE);
  }

  /** A staging table may have lost the rows before it joined the lineage. */
  private LabelRowState getPresenceInLineage(
      Membership membership, TransactionStatus load, Table table) {
    if (load.getTableId() == table.id()
        && load.getPartitionsCount() > 0
        && load.getPartitionsList().stream().allMatch(this::isPartitionLive)) {
      return LabelRowState.PRESENT;
    }
    TableLineage joined =
        getLineages(load.getTableId())
            .getOrDefault(membership.journalIndex(), TableLineage.getDefaultInstance());
    if (joined.getTruncateIndex() > load.getJournalIndex()) {
      return LabelRowState.REMOVED;
    }
    LabelRowState presence = getPresenceSince(membership.journalIndex(), load, table);
    if (presence == LabelRowState.REMOVED && hasMissedTruncation(table, load.getJournalIndex())) {
      return LabelRowState.POSSIBLY_REMOVED;
    }
    return presence == LabelRowState.PRESENT
            && mayHaveRows(load)
            && (joined.getPartitionRemovalIndex() > load.getJournalIndex()
                || (load.getTableId() == table.id() && !hasLoadedPartition(table)))
        ? LabelRowState.POSSIBLY_REMOVED
        : presence;
  }

  /**
   * Returns whether {@code table} was swapped between a load and the last truncation of its
   * lineage, and has joined the lineage only afterwards. It may have brought the load's rows back.
   */
  private boolean hasMissedTruncation(Table table, long loadIndex) {
    long truncateIndex = table.events().getTruncateIndex();
    NavigableMap<Long, TableLineage> lineages = getLineages(table.id());
    Long swapIndex = lineages.lowerKey(truncateIndex);
    Map.Entry<Long, TableLineage> last = lineages.floorEntry(Long.MAX_VALUE);
    return swapIndex != null
        && swapIndex > loadIndex
        && last != null
        && last.getKey() > truncateIndex
        && last.getValue().getTruncateIndex() < swapIndex;
  }

  private boolean hasLoadedPartition(Table table) {
    return isLoadedByTableId.computeIfAbsent(table.id(), _ -> scanForLoadedPartition(table));
  }

  private boolean scanForLoadedPartition(Table table) {
    return catalog.tables().getOrDefault(table.id(), table).partitions().getEntries().stream()
        .flatMap(entry -> Stream.ofNullable(transactionStore.image().partitions().get(entry.id())))
        .anyMatch(partition -> partition.committedVersion() > Partition.INITIAL_VERSION);
  }

  private boolean isPartitionLive(PartitionWrite write) {
    long partitionId = catalog.rewrites().resolveId(write.getPartitionId());
    return transactionStore.image().partitions().containsKey(partitionId)
        && !catalog.recycleBin().containsKey(partitionId);
  }

  /** Decides by the table's events alone, for rows whose current partitions are unknown. */
  private static LabelRowState getPresenceSince(
      long journalIndex, TransactionStatus load, Table table) {
    if (table.events().getTruncateIndex() > journalIndex) {
      return LabelRowState.REMOVED;
    }
    return mayHaveRows(load) && table.events().getPartitionRemovalIndex() > journalIndex
        ? LabelRowState.POSSIBLY_REMOVED
        : LabelRowState.PRESENT;
  }

  /** An imported load has no journal index, and its manifest did not list its partitions. */
  private static boolean mayHaveRows(TransactionStatus load) {
    return load.getPartitionsCount() > 0 || load.getJournalIndex() == 0;
  }

  private LabelRowState getPresenceInPartitions(
      long journalIndex, TransactionStatus load, Table table) {
    if (load.getPartitionsCount() == 0) {
      return getPresenceSince(journalIndex, load, table);
    }
    Set<LabelRowState> presences = EnumSet.noneOf(LabelRowState.class);
    for (PartitionWrite write : load.getPartitionsList()) {
      long partitionId = write.getPartitionId();
      presences.add(
          isPartitionLive(write)
              ? LabelRowState.PRESENT
              : transactionStore
                  .findOverwriteIndex(partitionId)
                  .map(index -> getPresenceSince(Math.max(index, journalIndex), load, table))
                  .orElse(LabelRowState.REMOVED));
    }
    if (presences.contains(LabelRowState.REMOVED)) {
      return presences.size() == 1 ? LabelRowState.REMOVED : LabelRowState.PARTLY_REMOVED;
    }
    return presences.contains(LabelRowState.POSSIBLY_REMOVED)
        ? LabelRowState.POSSIBLY_REMOVED
        : LabelRowState.PRESENT;
  }

  /** Returns the live table that answers for a load into {@code tableId} at {@code loadIndex}. */
  private Optional<Table> findTable(long tableId, long loadIndex) {
    Optional<Table> ownTable = catalog.findTable(tableId);
    for (Membership membership : listMemberships(tableId, loadIndex)) {
      if (ownTable.isPresent() && getLineageId(tableId, Long.MAX_VALUE) == membership.lineageId()) {
        return ownTable;
      }
      // A table that joined the lineage before the load has not replaced the loaded one.
      List<Table> tables =
          getSuccessors(membership.lineageId()).stream()
              .filter(table -> table.events().getReplaceIndex() > loadIndex)
              .toList();
      if (!tables.isEmpty()) {
        return Optional.of(tables.getLast());
      }
    }
    return ownTable;
  }

  /** Returns the recycled tables that joined the lineage last, the latest first. */
  private Stream<Table> streamRecycledSuccessors(long lineageId) {
    return recycledTablesByLineageId.get().getOrDefault(lineageId, List.of()).reversed().stream()
        .limit(MAX_RECYCLED_SUCCESSORS);
  }

  private List<Table> getSuccessors(long lineageId) {
    return tablesByLineageId.get().getOrDefault(lineageId, List.of());
  }

  private Map<Long, List<Table>> indexSuccessors(
      boolean isRecycled, ToLongFunction<Table> sortKey) {
    return catalog.tables().values().stream()
        .filter(
            table ->
                table.events().getReplaceIndex() > 0
                    && catalog.findTable(table.id()).isEmpty() == isRecycled)
        .sorted(Comparator.comparingLong(sortKey))
        .collect(Collectors.groupingBy(table -> getLineageId(table.id(), Long.MAX_VALUE)));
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
    return lineagesByTableId.computeIfAbsent(tableId, transactionStore::getLineages);
  }
}
