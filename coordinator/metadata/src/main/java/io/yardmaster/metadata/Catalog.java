package io.yardmaster.metadata;

import static java.util.Objects.requireNonNull;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.RecycledObject;
import java.util.List;
import java.util.Optional;
import org.pcollections.PSortedMap;
import org.pcollections.TreePMap;

/**
 * Databases and tables. Only DDL creates a new instance, so caches can validate by identity.
 *
 * <p>Names of databases, tables, views and partitions are case-sensitive, as in Doris. A recycled
 * object loses its name but stays in the maps by id until it is purged.
 */
public record Catalog(
    PSortedMap<String, Long> databaseIds,
    PSortedMap<Long, Database> databases,
    PSortedMap<Long, Table> tables,
    PSortedMap<Long, RecycledObject> recycleBin,
    Rewrites rewrites) {

  static final Catalog EMPTY =
      new Catalog(
          TreePMap.empty(), TreePMap.empty(), TreePMap.empty(), TreePMap.empty(), Rewrites.EMPTY);

  public Optional<Database> findDatabase(String name) {
    return Optional.ofNullable(databaseIds.get(name)).map(databases::get);
  }

  /** Returns the database, or throws {@code DATABASE_NOT_FOUND}. */
  public Database getDatabase(String name) {
    return findDatabase(name)
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.DATABASE_NOT_FOUND, "Unknown database '%s'".formatted(name)));
  }

  public Database getDatabaseOf(Table table) {
    return requireNonNull(databases.get(table.databaseId()));
  }

  /** Returns the databases that are not dropped, in name order. */
  public List<Database> listDatabases() {
    return databaseIds.keySet().stream().map(this::getDatabase).toList();
  }

  public Optional<Table> findTable(String databaseName, String tableName) {
    return findDatabase(databaseName)
        .map(database -> database.tableIds().get(tableName))
        .map(tables::get);
  }

  /** Returns the table, unless it or its database is dropped. */
  public Optional<Table> findTable(long tableId) {
    return Optional.ofNullable(tables.get(tableId))
        .filter(
            table ->
                !recycleBin.containsKey(tableId) && !recycleBin.containsKey(table.databaseId()));
  }

  /** Returns the table, or throws {@code DATABASE_NOT_FOUND} or {@code TABLE_NOT_FOUND}. */
  public Table getTable(String databaseName, String tableName) {
    Long tableId = getDatabase(databaseName).tableIds().get(tableName);
    if (tableId == null) {
      throw new YardmasterException(
          ErrorCode.TABLE_NOT_FOUND,
          "Table '%s.%s' doesn't exist".formatted(databaseName, tableName));
    }
    return requireNonNull(tables.get(tableId));
  }

  /** Returns the table, or throws {@code TABLE_NOT_FOUND} if it or its database is dropped. */
  public Table getTable(long tableId) {
    return findTable(tableId)
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.TABLE_NOT_FOUND,
                    "The table with tableId=%d was dropped".formatted(tableId)));
  }

  /** Returns the tables of {@code database} that are not dropped, in name order. */
  public List<Table> listTables(Database database) {
    return database.tableIds().values().stream().map(id -> requireNonNull(tables.get(id))).toList();
  }

  /** Stores {@code database} and gives it its name, or throws {@code DATABASE_EXISTS}. */
  public Catalog linkDatabase(Database database) {
    if (databaseIds.containsKey(database.name())) {
      throw new YardmasterException(
          ErrorCode.DATABASE_EXISTS, "Database '%s' already exists".formatted(database.name()));
    }
    return new Catalog(
            databaseIds.plus(database.name(), database.id()),
            databases,
            tables,
            recycleBin,
            rewrites)
        .withDatabase(database);
  }

  public Catalog unlinkDatabase(Database database) {
    return new Catalog(databaseIds.minus(database.name()), databases, tables, recycleBin, rewrites);
  }

  /** Stores {@code table} and gives it its name, or throws {@code TABLE_EXISTS}. */
  public Catalog linkTable(Table table) {
    return withTable(table).withDatabase(getDatabaseOf(table).withTable(table));
  }

  public Catalog unlinkTable(Table table) {
    return withDatabase(getDatabaseOf(table).withoutTable(table.name()));
  }

  public Catalog withDatabase(Database database) {
    return new Catalog(
        databaseIds, databases.plus(database.id(), database), tables, recycleBin, rewrites);
  }

  public Catalog withTable(Table table) {
    return new Catalog(
        databaseIds, databases, tables.plus(table.id(), table), recycleBin, rewrites);
  }

  public Catalog withRewrites(Rewrites newRewrites) {
    return new Catalog(databaseIds, databases, tables, recycleBin, newRewrites);
  }

  public Catalog addToRecycleBin(RecycledObject object) {
    return new Catalog(
        databaseIds, databases, tables, recycleBin.plus(object.getId(), object), rewrites);
  }

  public Catalog removeFromRecycleBin(long id) {
    return new Catalog(databaseIds, databases, tables, recycleBin.minus(id), rewrites);
  }

  /** Removes an object that has already lost its name. Ids are unique across kinds. */
  public Catalog withoutObject(long id) {
    return new Catalog(
        databaseIds, databases.minus(id), tables.minus(id), recycleBin.minus(id), rewrites);
  }
}
