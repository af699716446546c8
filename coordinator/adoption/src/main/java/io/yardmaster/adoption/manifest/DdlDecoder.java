package io.yardmaster.adoption.manifest;

import static io.yardmaster.statement.support.Errors.checkValid;
import static java.util.Objects.requireNonNull;

import com.google.protobuf.TextFormat;
import io.yardmaster.adoption.manifest.ManifestLine.PartitionLine;
import io.yardmaster.adoption.manifest.ManifestLine.TableLine;
import io.yardmaster.cluster.IndexEntries;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.master.catalog.DynamicPartitioning;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.PartitionKeys;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.ColumnLineage;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.PartitionKey;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TableEvents;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.statement.definition.ColumnTypes;
import io.yardmaster.statement.definition.DefinitionOrigin;
import io.yardmaster.statement.definition.PartitionDecoder;
import io.yardmaster.statement.definition.TableDecoder;
import io.yardmaster.statement.support.TableName;
import io.yardmaster.statement.support.Tables;
import it.unimi.dsi.fastutil.ints.Int2IntMap;
import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Set;
import java.util.function.Function;

/** Decodes the SQL in a manifest, without the rules that apply only to new definitions. */
final class DdlDecoder {
  private static final int MAX_NEXT_COLUMN_ID = 1 << 30;

  private final SqlTextParser parser = new SqlTextParser();

  /** Returns the table without partitions; those in its DDL are ignored. */
  Table decodeTable(TableLine line) {
    SqlParser.WriteStatementContext statement = parseStatement(line.ddl()).writeStatement();
    checkValid(
        statement != null
            && statement.createTableStatement() != null
            && statement.createTableStatement().tableDefinition() != null,
        "The ddl of table id=%d is no CREATE TABLE statement with columns",
        line.id());
    SqlParser.CreateTableStatementContext create = statement.createTableStatement();
    String name = TableName.checkNewName(Syntax.decodeName(create.name).getLast());
    TableDefinition definition =
        TableDecoder.decodeStoredTable(
            new TableName(String.valueOf(line.databaseId()), name), create.tableDefinition());
    DynamicPartitioning.parseStored(definition, ZoneOffset.UTC);
    return new Table(
            line.id(),
            line.databaseId(),
            name,
            restoreColumnChanges(replaceColumnIds(definition, line), line),
            PartitionIndex.EMPTY)
        .withEvents(TableEvents.newBuilder().setLoaderTxnId(line.loaderTxnId()).build());
  }

  PartitionDefinition decodePartition(TableDefinition table, PartitionLine line) {
    Partitioning.Kind kind = table.getPartitioning().getKind();
    checkValid(
        line.values().isEmpty() == (kind == Partitioning.Kind.NONE),
        "values='%s' does not fit the table's partitioning %s",
        line.values(),
        kind);
    PartitionDefinition.Builder partition =
        kind == Partitioning.Kind.NONE
            ? PartitionDefinition.newBuilder()
            : decodeValues(table, line.values()).toBuilder();
    if (kind == Partitioning.Kind.RANGE) {
      // Lines have no order, so LESS THAN starts below all keys and not at a preceding partition.
      // Doris prints the partition for NULL as the empty range at the minimum.
      if (!partition.hasLowerBound()
          || (startsAtMinimum(table, partition.build())
              && !PartitionKeys.isBelowUpperBound(partition.getLowerBound(), partition.build()))) {
        partition.setLowerBound(PartitionKey.getDefaultInstance());
      }
      checkValid(
          PartitionKeys.isBelowUpperBound(partition.getLowerBound(), partition.build()),
          "The range values='%s' is empty",
          line.values());
    }
    if (line.temporary()) {
      partition.getStagingBuilder().putAllBaseVersions(line.baseVersions());
    }
    // A generated name has any prefix that its table was given.
    checkValid(!line.name().isBlank(), "Partition id=%d has no name", line.id());
    checkValid(
        line.replicationNum() >= (line.targetReplicationNum() == 0 ? 0 : 1)
            && line.replicationNum() <= line.targetReplicationNum(),
        "replication_num=%d, expected 1 to target_replication_num=%d",
        line.replicationNum(),
        line.targetReplicationNum());
    return partition
        .setName(line.name())
        .setBucketCount(line.tablets().size())
        .setReplicationFactor(line.targetReplicationNum())
        .addAllFormerIds(line.formerIds())
        .build();
  }

  static boolean startsAtMinimum(TableDefinition table, PartitionDefinition partition) {
    return PartitionDecoder.isMinimum(partition.getLowerBound(), Tables.getPartitionColumns(table));
  }

  private PartitionDefinition decodeValues(TableDefinition table, String values) {
    List<SqlParser.TableChangeContext> changes =
        parseStatement("ALTER TABLE t ADD PARTITION p VALUES " + values)
            .writeStatement()
            .alterTableStatement()
            .tableChange();
    checkValid(changes.size() == 1, "values='%s' describes more than one partition", values);
    return new PartitionDecoder(table, DefinitionOrigin.STORED)
        .decodeAddition((SqlParser.AddPartitionsContext) changes.getFirst())
        .getFirst();
  }

  private SqlParser.StandaloneStatementContext parseStatement(String sql) {
    return parser.parse(SqlText.tokenizeStored(sql), SqlParser::standaloneStatement);
  }

  /** Replaces the column ids that CREATE TABLE would assign with those that the nodes know. */
  private static TableDefinition replaceColumnIds(TableDefinition definition, TableLine line) {
    Function<Integer, Integer> storedIds = mapColumnIds(definition, line);
    TableDefinition.Builder table = definition.toBuilder().setNextColumnId(line.nextColumnId());
    for (ColumnDefinition.Builder column : table.getColumnsBuilderList()) {
      column.getColumnBuilder().setColumnId(storedIds.apply(column.getColumn().getColumnId()));
    }
    if (definition.hasDeleteMarkerColumnId()) {
      table.setDeleteMarkerColumnId(storedIds.apply(definition.getDeleteMarkerColumnId()));
    }
    if (definition.hasSequenceColumnId()) {
      table.setSequenceColumnId(storedIds.apply(definition.getSequenceColumnId()));
    }
    if (definition.hasPartitioning()) {
      table
          .getPartitioningBuilder()
          .clearColumnIds()
          .addAllColumnIds(
              definition.getPartitioning().getColumnIdsList().stream().map(storedIds).toList());
    }
    table
        .getDistributionBuilder()
        .clearColumnIds()
        .addAllColumnIds(
            definition.getDistribution().getColumnIdsList().stream().map(storedIds).toList());
    return table.build();
  }

  private static TableDefinition restoreColumnChanges(TableDefinition definition, TableLine line) {
    TableDefinition.Builder table =
        definition.toBuilder().addAllIndexedColumnIds(line.indexedColumnIds());
    for (int columnId : line.indexedColumnIds()) {
      checkValid(
          definition.getColumnsList().stream()
              .map(ColumnDefinition::getColumn)
              .anyMatch(
                  column ->
                      column.getColumnId() == columnId
                          && IndexEntries.findUnsupportedReason(definition, column).isEmpty()),
          "indexed_column_ids has id=%d, which is no column that can be indexed",
          columnId);
    }
    line.formerColumnNames()
        .forEach(
            (name, formerNames) ->
                table
                    .getColumnsBuilder(Tables.getColumnIndex(table, name))
                    .addAllFormerNames(formerNames));
    line.formerColumnIds()
        .forEach(
            (name, formerIds) ->
                table
                    .getColumnsBuilder(Tables.getColumnIndex(table, name))
                    .addAllFormerIds(formerIds));
    line.addedTimes()
        .forEach(
            (name, time) -> {
              ColumnDefinition.Builder column =
                  table.getColumnsBuilder(Tables.getColumnIndex(table, name));
              checkValid(
                  column.getDefaultCurrentTimestamp(),
                  "added_times names column '%s', whose default is not the current time",
                  name);
              column
                  .getColumnBuilder()
                  .setDefaultValue(ColumnTypes.parseLiteral(time, column, DefinitionOrigin.STORED));
            });
    line.columnLineages().forEach((name, lineage) -> restoreLineage(table, name, lineage));
    return table.build();
  }

  private static void restoreLineage(TableDefinition.Builder table, String name, String text) {
    ColumnDefinition.Builder column = table.getColumnsBuilder(Tables.getColumnIndex(table, name));
    try {
      column.setColumn(
          StoredColumns.withLineage(
              column.getColumn(), TextFormat.parse(text, ColumnLineage.class)));
    } catch (TextFormat.ParseException e) {
      throw new YardmasterException(
          ErrorCode.INVALID_ARGUMENT,
          "column_lineages of column '%s' is invalid: %s".formatted(name, e.getMessage()),
          e);
    }
    List<Integer> ids =
        table.getColumnsList().stream()
            .flatMap(other -> StoredColumns.listStoredColumns(other.getColumn()).stream())
            .map(Column::getColumnId)
            .toList();
    checkValid(
        Set.copyOf(ids).size() == ids.size()
            && ids.stream().allMatch(id -> id >= 0 && id < table.getNextColumnId()),
        "column_lineages of column '%s' repeats an id, or has one outside 0 to next_column_id=%d",
        name,
        table.getNextColumnId());
    checkValid(
        StoredColumns.findMarker(column.getColumn()).isEmpty()
            == (column.getColumn().getAggregation() == Aggregation.SUM),
        "column_lineages of column '%s' needs a marker_column_id, unless it is a SUM column",
        name);
  }

  private static Int2IntMap mapColumnIds(TableDefinition definition, TableLine line) {
    List<String> names = Tables.getNames(definition.getColumnsList());
    checkValid(
        line.columnIds().keySet().equals(Set.copyOf(names)),
        "column_ids names %s, expected %s",
        line.columnIds().keySet(),
        names);
    checkValid(
        Set.copyOf(line.columnIds().values()).size() == names.size(),
        "column_ids=%s repeats an id",
        line.columnIds());
    checkValid(
        line.nextColumnId() <= MAX_NEXT_COLUMN_ID,
        "next_column_id=%d exceeds 2^30",
        line.nextColumnId());
    Int2IntMap storedIds = new Int2IntOpenHashMap();
    for (ColumnDefinition column : definition.getColumnsList()) {
      int id = requireNonNull(line.columnIds().get(column.getName()));
      checkValid(
          id >= 0 && id < line.nextColumnId(),
          "Column '%s' has id=%d, expected at least 0 and below next_column_id=%d",
          column.getName(),
          id,
          line.nextColumnId());
      storedIds.put(column.getColumn().getColumnId(), id);
    }
    return storedIds;
  }
}
