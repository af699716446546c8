package io.yardmaster.metadata;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Companion;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TableEvents;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Schema;
import java.util.List;
import java.util.Optional;

/**
 * A table's definition and its partitions' bounds. Versions and placement are in {@link Partition},
 * so loads and repair leave this object unchanged.
 */
public record Table(
    long id,
    long databaseId,
    String name,
    TableDefinition definition,
    PartitionIndex partitions,
    TableEvents events,
    List<Companion> companions) {

  public Table(
      long id,
      long databaseId,
      String name,
      TableDefinition definition,
      PartitionIndex partitions) {
    this(id, databaseId, name, definition, partitions, TableEvents.getDefaultInstance(), List.of());
  }

  /** Returns the column with {@code columnName}, ignoring case. */
  public Optional<ColumnDefinition> findColumn(String columnName) {
    return definition.getColumnsList().stream()
        .filter(column -> column.getName().equalsIgnoreCase(columnName))
        .findFirst();
  }

  /** Returns the column that was renamed from {@code columnName}, ignoring case. */
  public Optional<ColumnDefinition> findRenamedColumn(String columnName) {
    return definition.getColumnsList().stream()
        .filter(
            column -> column.getFormerNamesList().stream().anyMatch(columnName::equalsIgnoreCase))
        .findFirst();
  }

  /** Returns whether a partial update can omit a column that nodes cannot fill for a new key. */
  public boolean hasKeyDependentUpdates() {
    return definition.getKeyModel() == KeyModel.UNIQUE
        && definition.getColumnsList().stream()
            .skip(definition.getKeyColumnCount())
            .anyMatch(Columns::lacksStoredDefault);
  }

  /** Returns whether CREATE TABLE AS SELECT created the table, and no load has committed since. */
  public boolean awaitsFirstLoad() {
    return events.getLoaderTxnId() != 0;
  }

  /** Returns the column with {@code columnId}, or throws {@code COLUMN_NOT_FOUND}. */
  public ColumnDefinition getColumn(int columnId) {
    return definition.getColumns(getColumnIndex(columnId));
  }

  /** Returns the index in the definition of the column with {@code columnId}. */
  public int getColumnIndex(int columnId) {
    for (int index = 0; index < definition.getColumnsCount(); index++) {
      if (definition.getColumns(index).getColumn().getColumnId() == columnId) {
        return index;
      }
    }
    throw new YardmasterException(
        ErrorCode.COLUMN_NOT_FOUND, "Table '%s' has no columnId=%d".formatted(name, columnId));
  }

  /** Returns the partition, or throws {@code PARTITION_NOT_FOUND}. */
  public PartitionIndex.Entry getPartition(String partitionName) {
    return partitions
        .findByName(partitionName)
        .orElseThrow(
            () ->
                new YardmasterException(
                    ErrorCode.PARTITION_NOT_FOUND,
                    "Table '%s' has no partition '%s'".formatted(name, partitionName)));
  }

  /** Returns the named partitions once each, or all partitions if there are no names. */
  public List<PartitionIndex.Entry> selectPartitions(List<String> partitionNames) {
    return partitionNames.isEmpty()
        ? partitions.getEntries()
        : partitionNames.stream().distinct().map(this::getPartition).toList();
  }

  /**
   * Returns a view whose partitions are the temporary ones of users, or throws {@code
   * PARTITION_NOT_FOUND} unless these include {@code partitionNames}.
   */
  public Table viewTemporaryPartitions(List<String> partitionNames) {
    PartitionIndex area = partitions.getStagingArea("");
    for (String partitionName : partitionNames) {
      if (area.findByName(partitionName).isEmpty()) {
        throw new YardmasterException(
            ErrorCode.PARTITION_NOT_FOUND,
            "Table '%s' has no temporary partition '%s'".formatted(name, partitionName));
      }
    }
    return withPartitions(area);
  }

  /**
   * Returns this table, or a view of a staging area if {@code partitionNames} start with one of its
   * partitions.
   */
  public Table viewAreaOf(List<String> partitionNames) {
    return partitionNames.isEmpty()
        ? this
        : partitions
            .findStagingAreaOf(partitionNames.getFirst())
            .map(this::withPartitions)
            .orElse(this);
  }

  /** Returns the schema with which nodes create a replica (R3). */
  public Schema toStorageSchema() {
    Schema.Builder schema =
        Schema.newBuilder()
            .setKeyModel(definition.getKeyModel())
            .setKeyColumnCount(definition.getKeyColumnCount());
    getColumns().forEach(column -> schema.addAllColumns(StoredColumns.listStoredColumns(column)));
    if (definition.hasDeleteMarkerColumnId()) {
      schema.setDeleteMarkerColumnId(definition.getDeleteMarkerColumnId());
    }
    if (definition.hasSequenceColumnId()) {
      schema.setSequenceColumnId(definition.getSequenceColumnId());
    }
    return schema.build();
  }

  public Table withName(String newName) {
    return new Table(id, databaseId, newName, definition, partitions, events, companions);
  }

  public Table withDefinition(TableDefinition newDefinition) {
    return new Table(id, databaseId, name, newDefinition, partitions, events, companions);
  }

  public Table withPartitions(PartitionIndex newPartitions) {
    return new Table(id, databaseId, name, definition, newPartitions, events, companions);
  }

  public Table withEvents(TableEvents newEvents) {
    return new Table(id, databaseId, name, definition, partitions, newEvents, companions);
  }

  public Table withCompanions(List<Companion> newCompanions) {
    return new Table(
        id, databaseId, name, definition, partitions, events, List.copyOf(newCompanions));
  }

  public Optional<Companion> findCompanion(long companionId) {
    return companions.stream().filter(companion -> companion.getId() == companionId).findAny();
  }

  /** Returns the columns as plans and loads name them. */
  public List<Column> getColumns() {
    return definition.getColumnsList().stream().map(ColumnDefinition::getColumn).toList();
  }

  public List<Column> getKeyColumns() {
    return definition.getColumnsList().stream()
        .limit(definition.getKeyColumnCount())
        .map(ColumnDefinition::getColumn)
        .toList();
  }
}
