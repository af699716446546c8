package io.yardmaster.master.catalog;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import java.util.List;

/**
 * Refuses REPLACE WITH TABLE if the replaced table has a load that its replacement may lack: one
 * that became visible under its present name after the first load of the replacement began.
 */
final class TableSwapCheck {
  private TableSwapCheck() {}

  /** No commit into either table may be in flight. */
  static void checkLaterLoads(Command command, MetadataImage image) {
    if (!command.hasSwapTables() || command.getDiscardsLoads()) {
      return;
    }
    Table table = image.catalog().getTable(command.getSwapTables().getTableId());
    Table replacement = image.catalog().getTable(command.getSwapTables().getOtherTableId());
    List<Partition> copies = listLoadedPartitions(replacement, image);
    if (copies.isEmpty()) {
      return; // An empty table is no copy.
    }
    long copyIndex =
        copies.stream().mapToLong(copy -> copy.writes().firstLoadIndex()).min().orElseThrow();
    long copyTimeMillis =
        copies.stream().mapToLong(copy -> copy.statistics().updateTimeMillis()).min().orElseThrow();
    for (Partition partition : listLoadedPartitions(table, image)) {
      // Rows from below Feature.LOAD_INDEXES have only a time, and adopted ones not even that.
      boolean hasLaterLoad =
          copyIndex == 0
              ? copyTimeMillis == 0 || partition.statistics().updateTimeMillis() > copyTimeMillis
              : partition.writes().lastLoadIndex()
                  > Math.max(copyIndex, table.events().getReplaceIndex());
      if (hasLaterLoad || partition.committedVersion() > partition.visibleVersion()) {
        throw new YardmasterException(
            ErrorCode.CONFLICT,
            "Nothing was replaced: partition '%s' of table '%s' may have been loaded since the first load of table '%s' began, and those rows would be lost. Pause the loads, TRUNCATE '%3$s' and copy the rows again; or add PROPERTIES ('discard_concurrent_loads' = 'true')"
                .formatted(partition.definition().getName(), table.name(), replacement.name()));
      }
    }
  }

  private static List<Partition> listLoadedPartitions(Table table, MetadataImage image) {
    return table.partitions().getEntries().stream()
        .map(entry -> image.getPartition(entry.id()))
        .filter(partition -> partition.committedVersion() > Partition.INITIAL_VERSION)
        .toList();
  }
}
