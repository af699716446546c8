package io.yardmaster.adoption.check;

import com.google.common.collect.Lists;
import io.yardmaster.adoption.check.Finding.Kind;
import io.yardmaster.adoption.tier.StoredReplica;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.protocol.Schema;
import io.yardmaster.statement.support.Tables;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Compares the definition of one table with the schemas of its replicas. */
record SchemaCheck(Table table, List<ObservedPartition> partitions, List<Finding> findings) {

  /**
   * Returns {@code table} without key columns if its {@code replicas} have none. Earlier releases
   * exported such a table with a statement from which CREATE TABLE infers some.
   */
  static Table removeInferredKey(Table table, List<StoredReplica> replicas) {
    boolean hasNoKey =
        table.definition().getKeyModel() == KeyModel.DUPLICATE
            && replicas.stream()
                .map(StoredReplica::info)
                .anyMatch(info -> info.hasSchema() && info.getSchema().getKeyColumnCount() == 0);
    return hasNoKey
        ? table.withDefinition(table.definition().toBuilder().setKeyColumnCount(0).build())
        : table;
  }

  /** Describes everything of {@code table} that an adoption compares with its replicas. */
  static String describeTable(Table table) {
    return describeKeys(table.toStorageSchema())
        + " "
        + Lists.transform(
            Tables.getVisibleColumns(table.definition()),
            column -> describeColumn(column.getColumn()));
  }

  /** Returns the table with the nodes' form of each column that DDL cannot describe exactly. */
  Table checkTable() {
    Map<Schema, StoredReplica> samples = new LinkedHashMap<>();
    for (ObservedPartition observed : partitions) {
      observed
          .streamUsableReplicas()
          .filter(replica -> replica.info().getTableId() != table.id())
          .findFirst()
          .ifPresent(
              replica ->
                  addMismatch(
                      replica,
                      "table_id=%d, expected %d"
                          .formatted(replica.info().getTableId(), table.id())));
      observed
          .streamUsableReplicas()
          .filter(replica -> replica.info().hasSchema())
          .forEach(replica -> samples.putIfAbsent(replica.info().getSchema(), replica));
    }
    TableDefinition.Builder definition = table.definition().toBuilder();
    samples.forEach(
        (schema, replica) -> {
          checkKeys(schema, replica);
          schema.getColumnsList().forEach(column -> checkColumn(column, replica, definition));
        });
    return table.withDefinition(definition.build());
  }

  /** Compares what is fixed when a replica is created; its value columns may be outdated (R5). */
  private void checkKeys(Schema schema, StoredReplica replica) {
    String expected = describeKeys(table.toStorageSchema());
    if (!describeKeys(schema).equals(expected)) {
      addMismatch(replica, "%s, expected %s".formatted(describeKeys(schema), expected));
    }
  }

  private void checkColumn(
      Column stored, StoredReplica replica, TableDefinition.Builder definition) {
    if (stored.getColumnId() >= definition.getNextColumnId()) {
      addMismatch(
          replica,
          "column_id=%d, which is not below next_column_id=%d"
              .formatted(stored.getColumnId(), definition.getNextColumnId()));
    }
    for (ColumnDefinition.Builder column : definition.getColumnsBuilderList()) {
      if (column.getColumn().getColumnId() != stored.getColumnId()) {
        continue;
      }
      if (isEquivalent(stored, column)) {
        column.setColumn(
            StoredColumns.withLineage(stored, StoredColumns.getLineage(column.getColumn())));
      } else {
        addMismatch(
            replica,
            "{%s}, but column '%s' is {%s}"
                .formatted(
                    describeColumn(stored), column.getName(), describeColumn(column.getColumn())));
      }
    }
  }

  /** DDL says nothing about a hidden column's default, and one value has several encodings. */
  private static boolean isEquivalent(Column stored, ColumnDefinition.Builder column) {
    Column declared = column.getColumn();
    return stored.getType().equals(declared.getType())
        && (column.getHidden() || describeColumn(stored).equals(describeColumn(declared)));
  }

  private static String describeKeys(Schema schema) {
    return "%s KEY on column_ids=%s with delete_marker_column_id=%s and sequence_column_id=%s"
        .formatted(
            schema.getKeyModel(),
            schema.getColumnsList().stream()
                .limit(schema.getKeyColumnCount())
                .map(Column::getColumnId)
                .toList(),
            schema.hasDeleteMarkerColumnId() ? schema.getDeleteMarkerColumnId() : "none",
            schema.hasSequenceColumnId() ? schema.getSequenceColumnId() : "none");
  }

  private static String describeColumn(Column column) {
    Object defaultValue = Values.fromLiteral(column.getDefaultValue(), column.getType());
    return "column_id=%d %s %s %s DEFAULT %s"
        .formatted(
            column.getColumnId(),
            Types.format(column.getType()),
            column.getAggregation(),
            column.getNullable() ? "NULL" : "NOT NULL",
            defaultValue == null ? "NULL" : "'" + defaultValue + "'");
  }

  private void addMismatch(StoredReplica replica, String difference) {
    findings.add(
        Kind.WRONG_SCHEMA.createFinding(
            "table '%s': %s has %s", table.name(), replica, difference));
  }
}
