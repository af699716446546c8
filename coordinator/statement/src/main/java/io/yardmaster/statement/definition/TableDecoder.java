package io.yardmaster.statement.definition;

import static io.yardmaster.metadata.TabletLayout.MAX_BUCKET_COUNT;
import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeIdentifiers;
import static io.yardmaster.sql.Syntax.decodeString;
import static io.yardmaster.sql.Syntax.getSourceText;
import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Iterables;
import com.google.common.primitives.Ints;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.Distribution;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.metadata.proto.TableDefinitionOrBuilder;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.grammar.SqlParser.DistributionClauseContext;
import io.yardmaster.sql.grammar.SqlParser.KeyClauseContext;
import io.yardmaster.sql.grammar.SqlParser.PartitionClauseContext;
import io.yardmaster.sql.grammar.SqlParser.TableDefinitionContext;
import io.yardmaster.sql.grammar.SqlParser.TableElementContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.TableName;
import io.yardmaster.statement.support.Tables;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Decodes and validates the clauses of CREATE TABLE. */
public final class TableDecoder {
  public static final String DELETE_MARKER_NAME = "__DORIS_DELETE_SIGN__";

  private static final String HIDDEN_SEQUENCE_NAME = "__DORIS_SEQUENCE_COL__";
  private static final int DEFAULT_REPLICATION_FACTOR = 3;
  private static final int DEFAULT_BUCKET_COUNT = 10;

  private static final int MAX_DEFAULT_KEY_COLUMNS = 3;

  private TableDecoder() {}

  /** Decodes a statement that lists its columns. */
  public static Command.CreateTable decodeTable(TableName name, TableDefinitionContext syntax) {
    return decodeTable(name, syntax, decodeColumns(syntax, DefinitionOrigin.NEW));
  }

  /** Decodes every clause but the columns, which are given. */
  public static Command.CreateTable decodeTable(
      TableName name, TableDefinitionContext syntax, List<ColumnDefinition> columns) {
    TableDefinition definition = decodeDefinition(name, syntax, columns, DefinitionOrigin.NEW);
    return createCommand(
        name,
        definition,
        syntax.partitionClause() == null
            ? List.of()
            : new PartitionDecoder(definition)
                .decodeElements(syntax.partitionClause().partitionElement()));
  }

  /** Decodes the statement that describes an existing table, without its partitions. */
  public static TableDefinition decodeStoredTable(TableName name, TableDefinitionContext syntax) {
    return decodeDefinition(
        name, syntax, decodeColumns(syntax, DefinitionOrigin.STORED), DefinitionOrigin.STORED);
  }

  private static List<ColumnDefinition> decodeColumns(
      TableDefinitionContext syntax, DefinitionOrigin origin) {
    List<ColumnDefinition> columns = new ArrayList<>();
    for (TableElementContext element : syntax.tableElement()) {
      if (element.keyConstraint() != null) {
        throw createError(
            ErrorCode.NOT_SUPPORTED,
            "%s is not supported in the column list; write UNIQUE KEY(...) after it",
            getSourceText(element));
      } else if (element.columnDefinition() != null) {
        columns.add(ColumnDecoder.decodeColumn(element.columnDefinition(), origin));
      }
    }
    return columns;
  }

  private static TableDefinition decodeDefinition(
      TableName name,
      TableDefinitionContext syntax,
      List<ColumnDefinition> columns,
      DefinitionOrigin origin) {
    checkValid(!columns.isEmpty(), "Table '%s' needs at least one column", name);
    if (syntax.engine != null && !decodeIdentifier(syntax.engine).equalsIgnoreCase("olap")) {
      throw createUnsupportedError("ENGINE=" + decodeIdentifier(syntax.engine));
    }
    TableDefinition.Builder table =
        TableDefinition.newBuilder().setComment(Clauses.decodeComment(syntax.commentClause()));
    columns.forEach(
        column -> DefinitionEditor.insertColumn(table, table.getColumnsCount(), column));
    Map<String, String> properties = Clauses.decodeProperties(syntax.propertiesClause());
    applyKey(syntax.keyClause(), table);
    if (syntax.keyClause() == null
        && table.getKeyModel() == KeyModel.DUPLICATE
        && Boolean.parseBoolean(properties.get(TableProperties.WITHOUT_KEYS))) {
      table.setKeyColumnCount(0);
    }
    for (int index = 0; index < columns.size(); index++) {
      DefinitionEditor.checkKeyModel(table, index);
    }
    if (syntax.partitionClause() != null) {
      table.setPartitioning(decodePartitioning(syntax.partitionClause(), table));
    }
    table.setDistribution(decodeDistribution(syntax.distributionClause(), table));
    if (table.getKeyModel() == KeyModel.UNIQUE) {
      addDeleteMarker(table);
    }
    applyProperties(properties, table, origin);
    // Last, because an index may name a hidden column.
    applyIndexes(syntax.tableElement(), table);
    return table.build();
  }

  /** Returns the command of {@code CREATE TABLE name LIKE template}. */
  public static Command.CreateTable copyTable(TableName name, Table template) {
    TableDefinition.Builder definition = template.definition().toBuilder();
    definition
        .getColumnsBuilderList()
        .forEach(column -> column.setColumn(StoredColumns.getLastGeneration(column.getColumn())));
    return createCommand(
        name,
        definition.build(),
        template.partitions().getEntries().stream().map(PartitionIndex.Entry::definition).toList());
  }

  static Distribution decodeDistribution(
      @Nullable DistributionClauseContext clause, TableDefinitionOrBuilder table) {
    boolean mergesRows = table.getKeyModel() != KeyModel.DUPLICATE;
    List<String> defaultNames =
        mergesRows ? Tables.getNames(Tables.getKeyColumns(table)) : List.of();
    List<String> names = clause == null ? defaultNames : decodeIdentifiers(clause.identifierList());
    if (names.isEmpty() && mergesRows) {
      throw createUnsupportedError(
          "DISTRIBUTED BY RANDOM with %s KEY".formatted(table.getKeyModel()));
    }
    int bucketCount =
        clause == null || clause.INTEGER_LITERAL() == null
            ? DEFAULT_BUCKET_COUNT
            : parseBucketCount(clause.INTEGER_LITERAL().getText());
    return Distribution.newBuilder()
        .addAllColumnIds(resolveRoutingColumns("Distribution", names, table))
        .setBucketCount(bucketCount)
        .setIsAutomatic(clause != null && clause.auto != null)
        .build();
  }

  /** Updates the references to a column that got a new id, and checks that it still suits them. */
  static void replaceColumnId(TableDefinition.Builder table, int oldId, int newId) {
    if (table.getPartitioning().getColumnIdsList().contains(oldId)) {
      throw createUnsupportedError("Changing the type, default or NULL of a partition column");
    }
    int distributionIndex = table.getDistribution().getColumnIdsList().indexOf(oldId);
    if (distributionIndex >= 0) {
      table.getDistributionBuilder().setColumnIds(distributionIndex, newId);
      var _ =
          resolveRoutingColumns(
              "Distribution", Tables.getNames(Tables.getDistributionColumns(table)), table);
    }
    int indexPosition = table.getIndexedColumnIdsList().indexOf(oldId);
    if (indexPosition >= 0) {
      table.setIndexedColumnIds(indexPosition, newId);
    }
    if (table.hasSequenceColumnId() && table.getSequenceColumnId() == oldId) {
      table.setSequenceColumnId(newId);
      setSequenceColumn(table, Tables.findSequenceColumn(table).orElseThrow().getName());
    }
  }

  static int parseBucketCount(String text) {
    int bucketCount = requireNonNullElse(Ints.tryParse(text), 0);
    checkValid(
        bucketCount >= 1 && bucketCount <= MAX_BUCKET_COUNT,
        "Invalid BUCKETS %s: expected 1 to %d",
        text,
        MAX_BUCKET_COUNT);
    return bucketCount;
  }

  private static Command.CreateTable createCommand(
      TableName name, TableDefinition definition, List<PartitionDefinition> partitions) {
    boolean isPartitioned = definition.getPartitioning().getKind() != Partitioning.Kind.NONE;
    return Command.CreateTable.newBuilder()
        .setDatabase(name.database())
        .setName(TableName.checkNewName(name.table()))
        .setDefinition(definition)
        .addAllPartitions(
            isPartitioned
                ? partitions
                : List.of(PartitionDefinition.newBuilder().setName(name.table()).build()))
        .build();
  }

  private static void applyKey(@Nullable KeyClauseContext clause, TableDefinition.Builder table) {
    if (clause == null) {
      inferKey(table);
      return;
    }
    List<String> names = decodeIdentifiers(clause.identifierList());
    for (int index = 0; index < names.size(); index++) {
      checkValid(
          Tables.getColumnIndex(table, names.get(index)) == index,
          "Key columns must be the table's first columns, in their order: '%s' is not column %d",
          names.get(index),
          index + 1);
    }
    table
        .setKeyModel(KeyModel.valueOf(Ascii.toUpperCase(clause.model.getText())))
        .setKeyColumnCount(names.size());
  }

  private static void inferKey(TableDefinition.Builder table) {
    int firstAggregated =
        Iterables.indexOf(
            table.getColumnsList(),
            column -> column.getColumn().getAggregation() != Aggregation.NO_AGGREGATION);
    if (firstAggregated >= 0) {
      table.setKeyModel(KeyModel.AGGREGATE).setKeyColumnCount(Math.max(1, firstAggregated));
    } else {
      long sortableCount =
          table.getColumnsList().stream()
              .limit(MAX_DEFAULT_KEY_COLUMNS)
              .takeWhile(column -> !Types.isFloatingPoint(column.getColumn().getType()))
              .count();
      table.setKeyModel(KeyModel.DUPLICATE).setKeyColumnCount((int) sortableCount);
    }
  }

  private static void applyIndexes(
      List<TableElementContext> elements, TableDefinition.Builder table) {
    for (TableElementContext element : elements) {
      if (element.indexDefinition() != null) {
        IndexClauses.addIndex(
            table,
            Syntax.decodeIdentifier(element.indexDefinition().name),
            element.indexDefinition().indexOptions());
      }
    }
  }

  private static Partitioning decodePartitioning(
      PartitionClauseContext clause, TableDefinition.Builder table) {
    Partitioning.Kind kind = Partitioning.Kind.valueOf(Ascii.toUpperCase(clause.kind.getText()));
    Partitioning.Builder partitioning =
        Partitioning.newBuilder().setKind(kind).setAutomatic(clause.auto != null);
    if (clause.truncated == null) {
      checkValid(
          clause.auto == null || kind == Partitioning.Kind.LIST,
          "AUTO PARTITION BY RANGE needs date_trunc(column, 'unit')");
      return partitioning
          .addAllColumnIds(
              resolveRoutingColumns("Partition", decodeIdentifiers(clause.identifierList()), table))
          .build();
    }
    String name = decodeIdentifier(clause.truncated);
    String unit = Ascii.toLowerCase(decodeString(clause.unit));
    DataType type = Tables.getColumn(table, name).getColumn().getType();
    boolean fitsType =
        switch (unit) {
          case "year", "quarter", "month", "week", "day" -> Types.isTemporal(type);
          case "hour" -> type.equals(Types.DATETIME);
          default -> throw createUnsupportedError("Partition unit '%s'".formatted(unit));
        };
    checkValid(
        kind == Partitioning.Kind.RANGE && fitsType,
        "Cannot partition by %s on date_trunc(%s, '%s') of type %s",
        kind,
        name,
        unit,
        Types.format(type));
    return partitioning
        .setAutomatic(true)
        .setTimeUnit(unit)
        .addAllColumnIds(resolveRoutingColumns("Partition", List.of(name), table))
        .build();
  }

  /** Nodes merge rows within one tablet, so all rows of a key must be routed to the same one. */
  private static List<Integer> resolveRoutingColumns(
      String role, List<String> names, TableDefinitionOrBuilder table) {
    Set<Integer> columnIds = new LinkedHashSet<>();
    for (String name : names) {
      int index = Tables.getColumnIndex(table, name);
      Column column = table.getColumns(index).getColumn();
      checkValid(
          table.getKeyModel() == KeyModel.DUPLICATE || index < table.getKeyColumnCount(),
          "%s column '%s' must be part of the %s KEY",
          role,
          name,
          table.getKeyModel());
      checkValid(
          !Types.isFloatingPoint(column.getType()),
          "%s column '%s' cannot be FLOAT or DOUBLE",
          role,
          name);
      checkValid(columnIds.add(column.getColumnId()), "%s column '%s' is given twice", role, name);
    }
    return List.copyOf(columnIds);
  }

  private static void addDeleteMarker(TableDefinition.Builder table) {
    ColumnDefinition.Builder marker =
        ColumnTypes.describeType(Types.BOOLEAN).setName(DELETE_MARKER_NAME).setHidden(true);
    marker
        .getColumnBuilder()
        .setNullable(false)
        .setDefaultValue(Values.toLiteral(false, Types.BOOLEAN));
    table.setDeleteMarkerColumnId(
        DefinitionEditor.insertColumn(table, table.getColumnsCount(), marker.build()));
  }

  private static void applyProperties(
      Map<String, String> properties, TableDefinition.Builder table, DefinitionOrigin origin) {
    int defaultFactor =
        TableProperties.getDynamicReplicationFactor(properties, DEFAULT_REPLICATION_FACTOR);
    table.setReplicationFactor(
        TableProperties.removeReplicationFactor(properties, "").orElse(defaultFactor));
    String sequenceName = properties.remove(TableProperties.SEQUENCE_COLUMN);
    String sequenceType = properties.remove(TableProperties.SEQUENCE_TYPE);
    if (sequenceType != null) {
      checkValid(
          sequenceName == null,
          "%s and %s exclude each other",
          TableProperties.SEQUENCE_COLUMN,
          TableProperties.SEQUENCE_TYPE);
      sequenceName = HIDDEN_SEQUENCE_NAME;
      DataType type =
          ColumnTypes.resolveType(
                  Ascii.toLowerCase(sequenceType).replaceFirst("\\(\\d+\\)$", ""), List.of())
              .getColumn()
              .getType();
      DefinitionEditor.insertColumn(
          table,
          table.getColumnsCount(),
          ColumnTypes.describeType(type).setName(sequenceName).setHidden(true).build());
    }
    if (sequenceName != null) {
      setSequenceColumn(table, sequenceName);
    }
    if (origin == DefinitionOrigin.STORED) {
      TableProperties.removeDynamicReplicationFactor(properties);
    }
    TableProperties.checkStorable(properties, table.getReplicationFactor());
    table.putAllProperties(properties);
  }

  private static void setSequenceColumn(TableDefinition.Builder table, String sequenceName) {
    int index = Tables.getColumnIndex(table, sequenceName);
    Column column = table.getColumns(index).getColumn();
    checkValid(
        table.getKeyModel() == KeyModel.UNIQUE
            && index >= table.getKeyColumnCount()
            && (Types.isInteger(column.getType()) || Types.isTemporal(column.getType())),
        "Sequence column '%s' must be an integer, DATE or DATETIME value column of a UNIQUE KEY table",
        sequenceName);
    table.setSequenceColumnId(column.getColumnId());
  }
}
