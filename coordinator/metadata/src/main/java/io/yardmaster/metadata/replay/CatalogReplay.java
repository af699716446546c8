package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.Draft.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.RecycledObject;
import java.util.List;

/** Creates, alters and renames databases, tables and views. */
record CatalogReplay(Draft draft) {
  long createDatabase(Command.CreateDatabase command) {
    Database database = new Database(draft.allocateIds(1), command.getName());
    draft.catalog = draft.catalog.linkDatabase(database);
    return database.id();
  }

  void renameDatabase(Command.RenameDatabase command) {
    Database database = draft.catalog.getDatabase(command.getName());
    draft.catalog =
        draft
            .catalog
            .unlinkDatabase(database)
            .linkDatabase(database.withName(command.getNewName()));
  }

  long createTable(Command.CreateTable command, List<Placement> placements) {
    long databaseId = draft.catalog.getDatabase(command.getDatabase()).id();
    Table table =
        new Table(
            draft.allocateIds(1),
            databaseId,
            command.getName(),
            command.getDefinition(),
            PartitionIndex.EMPTY);
    draft.catalog = draft.catalog.linkTable(table);
    PartitionReplay partitions = new PartitionReplay(draft);
    Command.AddPartitions.Builder addition =
        Command.AddPartitions.newBuilder().setTableId(table.id());
    partitions.addPartitions(
        addition.addAllPartitions(command.getPartitionsList()).build(), placements);
    partitions.addPartitions(
        addition
            .clearPartitions()
            .addAllPartitions(command.getOptionalPartitionsList())
            .setSkipExisting(true)
            .build(),
        placements.subList(command.getPartitionsCount(), placements.size()));
    return table.id();
  }

  void alterTable(Command.AlterTable command) {
    Table table = draft.catalog.getTable(command.getTableId());
    require(
        table.definition().equals(command.getExpectedDefinition()),
        ErrorCode.CONFLICT,
        "Table '%s' was altered concurrently",
        table.name());
    require(
        table.definition().getReplicationFactor() == command.getDefinition().getReplicationFactor(),
        ErrorCode.NOT_SUPPORTED,
        "Changing replication_num of table '%s' is not supported",
        table.name());
    draft.catalog = draft.catalog.withTable(table.withDefinition(command.getDefinition()));
  }

  void renameTable(Command.RenameTable command) {
    Table table = draft.catalog.getTable(command.getTableId());
    draft.catalog =
        draft.catalog.unlinkTable(table).linkTable(table.withName(command.getNewName()));
  }

  void swapTables(Command.SwapTables command) {
    Table table = draft.catalog.getTable(command.getTableId());
    Table otherTable = draft.catalog.getTable(command.getOtherTableId());
    draft.catalog =
        draft
            .catalog
            .unlinkTable(table)
            .unlinkTable(otherTable)
            .linkTable(otherTable.withName(table.name()));
    if (command.getDropTable()) {
      require(
          table.id() != otherTable.id(),
          ErrorCode.INVALID_ARGUMENT,
          "Cannot replace table '%s' with itself",
          table.name());
      new RecycleReplay(draft)
          .discardObject(RecycledObject.Kind.TABLE, table.id(), /* force= */ false);
    } else {
      draft.catalog = draft.catalog.linkTable(table.withName(otherTable.name()));
    }
  }

  void createView(Command.CreateView command) {
    Database database = draft.catalog.getDatabase(command.getDatabase());
    if (command.getReplace()) {
      database = database.withoutView(command.getView().getName());
    }
    draft.catalog = draft.catalog.withDatabase(database.withView(command.getView()));
  }

  void dropView(Command.DropView command) {
    Database database = draft.catalog.getDatabase(command.getDatabase());
    require(
        database.views().containsKey(command.getName()),
        ErrorCode.TABLE_NOT_FOUND,
        "View '%s.%s' doesn't exist",
        database.name(),
        command.getName());
    draft.catalog = draft.catalog.withDatabase(database.withoutView(command.getName()));
  }
}
