package io.yardmaster.metadata.replay;

import static io.yardmaster.metadata.replay.MetadataDelta.require;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.TableNameCheck;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.FormerNames;
import io.yardmaster.metadata.proto.Placement;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TableEvents;
import io.yardmaster.metadata.proto.ViewDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Creates, alters and renames databases, tables and views. */
record CatalogReplay(MetadataDelta delta) {
  long createDatabase(Command.CreateDatabase command) {
    Database database = new Database(delta.allocateIds(1), command.getName());
    delta.catalog = delta.catalog.linkDatabase(database);
    return database.id();
  }

  void renameDatabase(Command.RenameDatabase command) {
    Database database = delta.catalog.getDatabase(command.getName());
    delta.catalog = delta.catalog.unlinkDatabase(database);
    linkDatabase(database, command.getNewName());
  }

  /** Links {@code database} as {@code name}. Its views keep resolving their tables in it. */
  void linkDatabase(Database database, String name) {
    Database renamed = database.withName(name);
    if (delta.toImage().supports(Feature.VIEW_DATABASE_RENAMES)) {
      for (ViewDefinition view : database.views().values()) {
        if (view.getDefaultDatabase().equals(database.name())) {
          renamed =
              renamed
                  .withoutView(view.getName())
                  .withView(view.toBuilder().setDefaultDatabase(name).build());
        }
      }
    }
    delta.catalog = delta.catalog.linkDatabase(renamed);
  }

  long createTable(Command.CreateTable command, List<Placement> placements) {
    long databaseId = delta.catalog.getDatabase(command.getDatabase()).id();
    Table table =
        new Table(
            delta.allocateIds(1),
            databaseId,
            command.getName(),
            command.getDefinition(),
            PartitionIndex.EMPTY);
    if (command.getLoaderTxnId() != 0 && delta.toImage().supports(Feature.TABLE_LOADERS)) {
      table =
          table.withEvents(
              TableEvents.newBuilder().setLoaderTxnId(command.getLoaderTxnId()).build());
    }
    delta.catalog = delta.catalog.linkTable(table);
    PartitionReplay partitions = new PartitionReplay(delta);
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
    Table table = delta.catalog.getTable(command.getTableId());
    require(
        table.definition().equals(command.getExpectedDefinition()),
        ErrorCode.CONFLICT,
        "Table '%s' was altered concurrently",
        table.name());
    new WideningReplay(delta).checkDefinition(table, command.getDefinition());
    TableDefinition definition =
        delta.toImage().supports(Feature.FORMER_COLUMN_NAMES)
            ? addFormerNames(command.getDefinition(), table.definition())
            : command.getDefinition();
    new RewriteReplay(delta).checkAlteration(table, definition);
    delta.catalog = delta.catalog.withTable(table.withDefinition(definition));
    new ReplicationReplay(delta).changeDefault(table, definition.getReplicationFactor());
  }

  private static TableDefinition addFormerNames(
      TableDefinition definition, TableDefinition previous) {
    Set<String> currentNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    definition.getColumnsList().forEach(column -> currentNames.add(column.getName()));
    Map<Integer, ColumnDefinition> previousById = new HashMap<>();
    previous
        .getColumnsList()
        .forEach(
            column -> previousById.put(StoredColumns.getOriginalId(column.getColumn()), column));
    TableDefinition.Builder result = definition.toBuilder();
    for (ColumnDefinition.Builder column : result.getColumnsBuilderList()) {
      ColumnDefinition earlier = previousById.get(StoredColumns.getOriginalId(column.getColumn()));
      column.clearFormerNames();
      if (earlier != null) {
        column.clearFormerIds().addAllFormerIds(earlier.getFormerIdsList());
        Stream.concat(earlier.getFormerNamesList().stream(), Stream.of(earlier.getName()))
            .filter(name -> !currentNames.contains(name))
            .forEach(column::addFormerNames);
      }
    }
    return result.build();
  }

  /** Ends the wait of a CREATE TABLE AS SELECT for the table's first commit, if there is one. */
  void clearLoader(long tableId) {
    Table table = delta.catalog.tables().get(tableId);
    if (table != null && table.awaitsFirstLoad()) {
      delta.catalog =
          delta.catalog.withTable(
              table.withEvents(table.events().toBuilder().clearLoaderTxnId().build()));
    }
  }

  void renameTable(Command.RenameTable command) {
    Table table = delta.catalog.getTable(command.getTableId());
    delta.catalog =
        delta.catalog.unlinkTable(table).linkTable(table.withName(command.getNewName()));
  }

  void swapTables(Command.SwapTables command) {
    clearLoader(command.getTableId());
    Table table = delta.catalog.getTable(command.getTableId());
    Table otherTable = delta.catalog.getTable(command.getOtherTableId());
    delta.catalog =
        delta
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
      new RecycleReplay(delta)
          .discardObject(RecycledObject.Kind.TABLE, table.id(), /* force= */ false);
    } else {
      delta.catalog = delta.catalog.linkTable(table.withName(otherTable.name()));
    }
  }

  /** Call it after {@code command} was applied. */
  void recordFormerNames(Command command) {
    MetadataImage before = delta.transactionStore.image();
    if (TableNameCheck.changesNames(command) && before.supports(Feature.COMMIT_PRECONDITIONS)) {
      FormerNames names =
          new TableNameCheck(before.catalog(), delta.cluster.getFormerNames())
              .addChangedNames(command, delta.catalog, delta.journalIndex);
      delta.cluster = delta.cluster.toBuilder().setFormerNames(names).build();
    }
  }

  void createView(Command.CreateView command) {
    Database database = delta.catalog.getDatabase(command.getDatabase());
    if (command.getReplace()) {
      database = database.withoutView(command.getView().getName());
    }
    delta.catalog = delta.catalog.withDatabase(database.withView(command.getView()));
  }

  void dropView(Command.DropView command) {
    Database database = delta.catalog.getDatabase(command.getDatabase());
    require(
        database.views().containsKey(command.getName()),
        ErrorCode.TABLE_NOT_FOUND,
        "View '%s.%s' doesn't exist",
        database.name(),
        command.getName());
    delta.catalog = delta.catalog.withDatabase(database.withoutView(command.getName()));
  }
}
