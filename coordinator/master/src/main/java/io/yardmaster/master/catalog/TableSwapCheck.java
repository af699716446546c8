package io.yardmaster.master.catalog;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.transaction.CatalogConflicts;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.TableEvents;
import java.util.List;
import java.util.Optional;

/**
 * Refuses REPLACE WITH TABLE if the replaced table has a write that its replacement may lack: a
 * load or a removal of rows, under its present name, after the copy began. Also refuses it while
 * the copy is not yet visible.
 */
final class TableSwapCheck {
  private static final long NO_COPY = Long.MAX_VALUE;

  private final MetadataImage image;
  private final Table table;
  private final Table replacement;
  private final boolean hasSamePartitioning;

  /** The journal index at which the copy began; 0 if it has rows from below feature level 4. */
  private final long copyIndex;

  private TableSwapCheck(Command.SwapTables swap, MetadataImage image) {
    this.image = image;
    table = image.catalog().getTable(swap.getTableId());
    replacement = image.catalog().getTable(swap.getOtherTableId());
    hasSamePartitioning = describePartitioning(table).equals(describePartitioning(replacement));
    copyIndex = findCopyIndex();
  }

  private long findCopyIndex() {
    TableEvents events = replacement.events();
    long index =
        listLoadedPartitions(replacement).stream()
            .mapToLong(this::getStartIndex)
            .reduce(
                Math.min(
                    events.getEmptyCopySourceIndexesOrDefault(table.id(), NO_COPY),
                    events.getRemovedSourceIndexesOrDefault(table.id(), NO_COPY)),
                Math::min);
    return index == NO_COPY || events.getRemovedFirstLoadIndex() == 0
        ? index
        : Math.min(index, events.getRemovedFirstLoadIndex());
  }

  /** No commit into either table may be in flight. */
  static void checkLaterWrites(Command command, MetadataImage image) {
    if (command.hasSwapTables() && !command.getDiscardsLoads()) {
      TableSwapCheck check = new TableSwapCheck(command.getSwapTables(), image);
      if (check.copyIndex != NO_COPY) {
        check.checkLoads();
        check.checkPredecessorLoads();
        check.checkRemovals();
        check.checkVisibility();
      }
    }
  }

  private void checkLoads() {
    long copyTimeMillis =
        listLoadedPartitions(replacement).stream()
            .mapToLong(copy -> copy.statistics().updateTimeMillis())
            .min()
            .orElse(0);
    for (Partition partition : listLoadedPartitions(table)) {
      // Rows from below Feature.LOAD_INDEXES have only a time, and adopted ones not even that.
      boolean hasLaterLoad =
          copyIndex == 0
              ? copyTimeMillis == 0 || partition.statistics().updateTimeMillis() > copyTimeMillis
              : isAfterCopy(partition.writes().lastLoadIndex(), partition.definition());
      if (hasLaterLoad || hasInvisibleCommit(partition)) {
        throw createRefusal(
            "partition '%s' of table '%s' may have been loaded"
                .formatted(partition.definition().getName(), table.name()),
            "be lost");
      }
    }
  }

  /** A swap back is exempt, because it returns the table that has those loads. */
  private void checkPredecessorLoads() {
    if (table.events().getPredecessorLoadIndex() > copyIndex
        && table.events().getReplaceIndex() != replacement.events().getReplaceIndex()) {
      throw createRefusal(
          "table '%s' was loaded and then replaced".formatted(table.name()), "be lost");
    }
  }

  private void checkRemovals() {
    if (copyIndex == 0) {
      return;
    }
    if (table.events().getIrreversibleRemovalIndex() > getCheckedIndex()) {
      throw createRefusal("rows of table '%s' were purged".formatted(table.name()), "return");
    }
    for (RecycledObject object : image.catalog().recycleBin().values()) {
      Partition partition = image.partitions().get(object.getId());
      if (partition != null
          && partition.tableId() == table.id()
          && isLoaded(partition)
          && !partition.definition().hasStaging()
          && isAfterCopy(object.getDropIndex(), partition.definition())
          && mayHaveCopiedRows(partition.definition())) {
        throw createRefusal(
            "partition '%s' of table '%s' was dropped, truncated or replaced"
                .formatted(partition.definition().getName(), table.name()),
            "return");
      }
    }
  }

  /** Queries would otherwise lack acknowledged rows until the copy's commit is published. */
  private void checkVisibility() {
    if (!listLoadedPartitions(table).isEmpty()
        && listLoadedPartitions(replacement).stream()
            .anyMatch(TableSwapCheck::hasInvisibleCommit)) {
      throw new YardmasterException(
          ErrorCode.CONFLICT,
          "Nothing was replaced: a load into table '%s' has committed but is not yet visible. Retry once it is"
              .formatted(replacement.name()));
    }
  }

  /** Writes from before the table got its name do not count, so that two tables can alternate. */
  private long getCheckedIndex() {
    return Math.max(copyIndex, table.events().getReplaceIndex());
  }

  /**
   * A partition of the replacement that was emptied and filled again is a copy of its own. Any
   * other may have been filled by filtered queries, each of which saw a part of the write.
   */
  private boolean isAfterCopy(long writeIndex, PartitionDefinition written) {
    return writeIndex > getCheckedIndex()
        && findOverlappingCopy(written)
            .filter(
                copy -> isLoaded(copy) && CatalogConflicts.hasSameKeys(copy.definition(), written))
            .map(
                copy ->
                    writeIndex
                        > Math.min(getStartIndex(copy), copy.writes().copyState().getResetIndex()))
            .orElse(true);
  }

  private boolean mayHaveCopiedRows(PartitionDefinition removed) {
    return !hasSamePartitioning
        || findOverlappingCopy(removed)
            .filter(
                copy -> isLoaded(copy) || !CatalogConflicts.hasSameKeys(copy.definition(), removed))
            .isPresent();
  }

  private Optional<Partition> findOverlappingCopy(PartitionDefinition definition) {
    return hasSamePartitioning
        ? replacement
            .partitions()
            .findConflicting(definition.toBuilder().clearName().build())
            .map(entry -> image.getPartition(entry.id()))
        : Optional.empty();
  }

  /** Rows that came from a client count from their load, since their source is unknown. */
  private long getStartIndex(Partition copy) {
    return Math.min(
        copy.writes().firstLoadIndex(),
        copy.writes().copyState().getSourceIndexesOrDefault(table.id(), NO_COPY));
  }

  private YardmasterException createRefusal(String write, String effect) {
    return new YardmasterException(
        ErrorCode.CONFLICT,
        "Nothing was replaced: %s since the copy in table '%s' began, and those rows would %s. Pause the loads, TRUNCATE '%2$s' and copy the rows again; or add PROPERTIES ('discard_concurrent_loads' = 'true')"
            .formatted(write, replacement.name(), effect));
  }

  private List<Partition> listLoadedPartitions(Table owner) {
    return owner.partitions().getEntries().stream()
        .map(entry -> image.getPartition(entry.id()))
        .filter(TableSwapCheck::isLoaded)
        .toList();
  }

  private static boolean isLoaded(Partition partition) {
    return partition.committedVersion() > Partition.INITIAL_VERSION;
  }

  private static boolean hasInvisibleCommit(Partition partition) {
    return partition.committedVersion() > partition.visibleVersion();
  }

  /** The partition keys of two tables are comparable if the results are equal. */
  private static List<Object> describePartitioning(Table table) {
    return List.of(
        table.definition().getPartitioning().getKind(),
        Lists.transform(
            Lists.transform(
                table.definition().getPartitioning().getColumnIdsList(), table::getColumn),
            column -> List.of(column.getName(), column.getColumn().getType())));
  }
}
