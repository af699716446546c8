package io.yardmaster.master.catalog;

import static java.util.Objects.requireNonNull;

import com.google.protobuf.MessageLite;
import io.yardmaster.metadata.Catalog;
import io.yardmaster.metadata.Database;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.metadata.Partition;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Account;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.RecycledObject;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.ViewDefinition;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.function.ToLongFunction;

/**
 * The size of a part of the catalog. journal/catalog-limits.md compares the estimate with the heap.
 *
 * @param byteCount the estimated heap on each coordinator
 */
record CatalogSize(long replicaCount, long byteCount) {
  /** A database, table, view or account, with its name and map entries. */
  private static final int OBJECT_BYTES = 800;

  private static final int PARTITION_BYTES = 300;

  /** A column, property, key value or grant, without its text. */
  private static final int ELEMENT_BYTES = 250;

  private static final int REPLICA_BYTES = 32;

  /** An entry of a linked hash map, with two boxed numbers. */
  private static final int BASE_VERSION_BYTES = 100;

  /** Measures the whole catalog and the accounts, in time proportional to the object count. */
  static long estimateTotalBytes(MetadataImage image) {
    return measureObjectsFrom(image, Long.MIN_VALUE).byteCount()
        + sum(image.accounts().users().values(), CatalogSize::estimateAccountBytes)
        + sum(image.accounts().roles().values(), CatalogSize::estimateAccountBytes);
  }

  /** Returns what {@code command} adds to {@link #estimateTotalBytes}, or 0 if it adds nothing. */
  static long estimateAddedBytes(Command command, MetadataImage before, MetadataImage after) {
    long difference =
        switch (command.getKindCase()) {
          case ALTER_TABLE ->
              estimateTableBytes(command.getAlterTable().getDefinition())
                  - estimateTableBytes(command.getAlterTable().getExpectedDefinition());
          case CHANGE_ACCOUNT -> {
            Command.ChangeAccount change = command.getChangeAccount();
            yield estimateAccountBytes(change.getAccount())
                - (change.hasExpectedAccount()
                    ? estimateAccountBytes(change.getExpectedAccount())
                    : 0);
          }
          case CREATE_VIEW -> {
            Command.CreateView create = command.getCreateView();
            ViewDefinition replaced =
                before
                    .catalog()
                    .getDatabase(create.getDatabase())
                    .views()
                    .get(create.getView().getName());
            yield estimateViewBytes(create.getView())
                - (replaced == null ? 0 : estimateViewBytes(replaced));
          }
          default -> measureObjectsFrom(after, before.nextId()).byteCount();
        };
    return Math.max(0, difference);
  }

  /** Measures the recycled objects and what they contain. */
  static CatalogSize measureRecycleBin(MetadataImage image) {
    Catalog catalog = image.catalog();
    List<Database> databases = new ArrayList<>();
    List<Table> tables = new ArrayList<>();
    List<Partition> partitions = new ArrayList<>();
    for (RecycledObject object : catalog.recycleBin().values()) {
      switch (object.getKind()) {
        case DATABASE -> databases.add(requireNonNull(catalog.databases().get(object.getId())));
        case TABLE -> tables.add(requireNonNull(catalog.tables().get(object.getId())));
        case PARTITION, UNRECOGNIZED -> partitions.add(image.getPartition(object.getId()));
      }
    }
    databases.forEach(database -> tables.addAll(catalog.listTables(database)));
    for (Table table : tables) {
      table
          .partitions()
          .getEntries()
          .forEach(entry -> partitions.add(image.getPartition(entry.id())));
    }
    return measureObjects(databases, tables, partitions);
  }

  private static CatalogSize measureObjectsFrom(MetadataImage image, long firstId) {
    return measureObjects(
        image.catalog().databases().tailMap(firstId).values(),
        image.catalog().tables().tailMap(firstId).values(),
        image.partitions().tailMap(firstId).values());
  }

  private static CatalogSize measureObjects(
      Collection<Database> databases, Collection<Table> tables, Collection<Partition> partitions) {
    long replicaCount = sum(partitions, partition -> partition.layout().getSlotCount());
    return new CatalogSize(
        replicaCount,
        replicaCount * REPLICA_BYTES
            + sum(partitions, partition -> estimatePartitionBytes(partition.definition()))
            + sum(tables, table -> estimateTableBytes(table.definition()))
            + sum(databases, CatalogSize::estimateDatabaseBytes));
  }

  private static long estimateDatabaseBytes(Database database) {
    return OBJECT_BYTES + sum(database.views().values(), CatalogSize::estimateViewBytes);
  }

  private static long estimateTableBytes(TableDefinition table) {
    return OBJECT_BYTES
        + estimateBytes(
            table,
            table.getColumnsCount() + table.getPropertiesCount() + table.getIndexClausesCount());
  }

  private static long estimatePartitionBytes(PartitionDefinition partition) {
    return PARTITION_BYTES
        + (long) BASE_VERSION_BYTES * partition.getStaging().getBaseVersionsCount()
        + estimateBytes(
            partition,
            partition.getLowerBound().getValuesCount()
                + partition.getUpperBound().getValuesCount()
                + sum(partition.getListKeysList(), PartitionKey::getValuesCount));
  }

  private static long estimateViewBytes(ViewDefinition view) {
    return OBJECT_BYTES + estimateBytes(view, view.getColumnNamesCount());
  }

  private static long estimateAccountBytes(Account account) {
    return OBJECT_BYTES
        + estimateBytes(account, account.getGrantsCount() + account.getRoleNamesCount());
  }

  /** A Java string takes up to two bytes for each byte of UTF-8. */
  private static long estimateBytes(MessageLite definition, long elementCount) {
    return 2L * definition.getSerializedSize() + elementCount * ELEMENT_BYTES;
  }

  private static <T> long sum(Collection<T> items, ToLongFunction<T> getSize) {
    return items.stream().mapToLong(getSize).sum();
  }
}
