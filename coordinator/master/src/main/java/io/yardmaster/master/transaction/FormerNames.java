package io.yardmaster.master.transaction;

import io.yardmaster.master.context.MasterContext;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.stream.Stream;

/**
 * The names that tables and databases have recently given up. An open load follows a renamed table
 * only while no other table has a name that its own had during the load. The state is soft.
 */
final class FormerNames {
  private static final int MAX_ENTRY_COUNT = 10_000;

  /** The object had {@code name} until {@code journalIndex} at the latest. */
  private record FormerName(long objectId, String name, long journalIndex) {}

  private final MasterContext masterContext;
  private final Queue<FormerName> entries = new ArrayDeque<>();

  /** {@link #entries} has every change after this journal index. */
  private long startIndex;

  FormerNames(MasterContext masterContext) {
    this.masterContext = masterContext;
    startIndex = masterContext.getImage().journalIndex();
  }

  /** Records the names in {@code before} that the replayed {@code command} may have changed. */
  void recordCommand(Command command, Catalog before) {
    command.getStepsList().forEach(step -> recordCommand(step, before));
    switch (command.getKindCase()) {
      case RENAME_TABLE -> recordTable(command.getRenameTable().getTableId(), before);
      case SWAP_TABLES -> {
        recordTable(command.getSwapTables().getTableId(), before);
        recordTable(command.getSwapTables().getOtherTableId(), before);
      }
      case RENAME_DATABASE, RECOVER -> {
        Catalog after = masterContext.getImage().catalog();
        before.recycleBin().keySet().stream()
            .filter(id -> !after.recycleBin().containsKey(id))
            .forEach(id -> recordTable(id, before));
        for (Database database : before.databases().values()) {
          if (!after
              .databases()
              .getOrDefault(database.id(), database)
              .name()
              .equals(database.name())) {
            addEntry(database.id(), database.name());
          }
        }
      }
      default -> {}
    }
  }

  /**
   * Returns whether another table may have a name that {@code table} had after {@code
   * journalIndex}.
   */
  boolean mayHaveLostName(Table table, long journalIndex, Catalog catalog) {
    if (journalIndex < startIndex) {
      return true;
    }
    List<String> tableNames = listNames(table.id(), table.name(), journalIndex);
    return listNames(table.databaseId(), catalog.getDatabaseOf(table).name(), journalIndex).stream()
        .flatMap(
            databaseName ->
                tableNames.stream().flatMap(name -> catalog.findTable(databaseName, name).stream()))
        .anyMatch(other -> other.id() != table.id());
  }

  private List<String> listNames(long objectId, String currentName, long journalIndex) {
    return Stream.concat(
            Stream.of(currentName),
            entries.stream()
                .filter(
                    entry -> entry.objectId() == objectId && entry.journalIndex() > journalIndex)
                .map(FormerName::name))
        .distinct()
        .toList();
  }

  private void recordTable(long tableId, Catalog before) {
    Table table = before.tables().get(tableId);
    if (table != null) {
      addEntry(tableId, table.name());
    }
  }

  private void addEntry(long objectId, String name) {
    entries.add(new FormerName(objectId, name, masterContext.getImage().journalIndex()));
    if (entries.size() > MAX_ENTRY_COUNT) {
      startIndex = entries.remove().journalIndex();
    }
  }
}
