package io.yardmaster.statement.definition;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.decodeIdentifiers;
import static io.yardmaster.sql.Syntax.getSourceText;
import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;
import static java.util.Objects.requireNonNullElse;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.ColumnLineage;
import io.yardmaster.metadata.proto.Distribution;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.grammar.SqlParser.AddColumnsContext;
import io.yardmaster.sql.grammar.SqlParser.ColumnDefinitionContext;
import io.yardmaster.sql.grammar.SqlParser.ColumnPositionContext;
import io.yardmaster.sql.grammar.SqlParser.DefinitionChangeContext;
import io.yardmaster.sql.grammar.SqlParser.DropColumnContext;
import io.yardmaster.sql.grammar.SqlParser.ModifyColumnCommentContext;
import io.yardmaster.sql.grammar.SqlParser.ModifyColumnContext;
import io.yardmaster.sql.grammar.SqlParser.ModifyCommentContext;
import io.yardmaster.sql.grammar.SqlParser.RenameColumnContext;
import io.yardmaster.sql.grammar.SqlParser.SetPropertiesContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.TableName;
import io.yardmaster.statement.support.Tables;
import java.time.ZonedDateTime;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Applies ALTER TABLE's changes to a definition, and notes those that need a rewrite because
 * self-describing rowsets cannot absorb them (R5).
 */
public final class DefinitionEditor {
  static final int MAX_COLUMN_COUNT = 2_048;

  private static final String RESERVED_PREFIX = "__DORIS_";

  private final TableDefinition.Builder table;
  private final SqlTextParser parser;
  private final ZonedDateTime now;
  private final Map<Integer, Integer> sourceColumnIds = new HashMap<>();
  private final List<String> rewriteCauses = new ArrayList<>();
  private List<String> rewrittenPartitionNames = List.of();
  private boolean changesBuckets;

  /** That is done one partition at a time, and so keeps the stored types. */
  private boolean changesOnlyBucketCount;

  private OptionalInt partitionReplicationFactor = OptionalInt.empty();

  public DefinitionEditor(TableDefinition definition, SqlTextParser parser, ZonedDateTime now) {
    this.table = definition.toBuilder();
    this.parser = parser;
    this.now = now;
  }

  public TableDefinition getDefinition() {
    return table.build();
  }

  /**
   * Call it after the last change. A rewrite of the whole table leaves each widened column with one
   * stored type, and {@code forcesRewrite} asks for one even if no change needs it.
   */
  public void finishChanges(boolean forcesRewrite) {
    for (int index = 0; index < table.getColumnsCount(); index++) {
      ColumnDefinition.Builder column = table.getColumnsBuilder(index);
      if (StoredColumns.isWidened(column.getColumn())
          && (forcesRewrite || rewriteCauses.size() > (changesOnlyBucketCount ? 1 : 0))
          && rewrittenPartitionNames.isEmpty()) {
        rewriteCauses.add(
            "Converting the stored values of column '%s'".formatted(column.getName()));
        column.setColumn(StoredColumns.getLastGeneration(column.getColumn()));
        assignNewId(index);
      }
    }
  }

  /** Returns the replication factor that the changes give all existing partitions, if any. */
  public OptionalInt findPartitionReplicationFactor() {
    return partitionReplicationFactor;
  }

  /** Returns the rewrite that the changes need, if any, towards {@code target}. */
  public Optional<RewriteRequest> findRewrite(TableDefinition target) {
    return rewriteCauses.stream()
        .findFirst()
        .map(
            cause ->
                new RewriteRequest(
                    target,
                    Map.copyOf(sourceColumnIds),
                    changesBuckets,
                    rewrittenPartitionNames,
                    cause));
  }

  public void applyChange(DefinitionChangeContext change) {
    switch (change) {
      case AddColumnsContext add ->
          add.columnDefinition().forEach(column -> addColumn(column, add.columnPosition()));
      case DropColumnContext drop -> dropColumn(decodeIdentifier(drop.identifier()));
      case SqlParser.AddIndexContext add ->
          addIndex(
              decodeIdentifier(add.indexDefinition().name),
              add.indexDefinition().indexOptions(),
              add.indexDefinition().ifNotExists() != null);
      case SqlParser.DropIndexContext drop ->
          dropIndex(decodeIdentifier(drop.identifier()), drop.ifExists() != null);
      case RenameColumnContext rename ->
          renameColumn(decodeIdentifier(rename.name), decodeIdentifier(rename.newName));
      case ModifyColumnContext modify -> modifyColumn(modify);
      case SqlParser.OrderColumnsContext order ->
          orderColumns(decodeIdentifiers(order.identifierList()));
      case SqlParser.ModifyDistributionContext modify ->
          setDefaultBuckets(modify.distributionClause());
      case SqlParser.RedistributeContext redistribute -> redistribute(redistribute);
      case ModifyColumnCommentContext modify ->
          table
              .getColumnsBuilder(getVisibleColumnIndex(decodeIdentifier(modify.identifier())))
              .setComment(Clauses.decodeComment(modify.commentClause()));
      case ModifyCommentContext modify ->
          table.setComment(Clauses.decodeComment(modify.commentClause()));
      case SetPropertiesContext set ->
          setProperties(Clauses.decodePropertyList(set.propertyList()));
      default -> throw createUnsupportedError(getSourceText(change));
    }
  }

  public void addIndex(String name, SqlParser.IndexOptionsContext options, boolean ifNotExists) {
    if (hasIndex(name)) {
      checkValid(ifNotExists, "Index '%s' already exists", name);
    } else {
      IndexClauses.addIndex(table, name, options);
    }
  }

  public void dropIndex(String name, boolean ifExists) {
    checkValid(ifExists || hasIndex(name), "Index '%s' does not exist", name);
    List<String> remaining = IndexClauses.listOtherClauses(table, name, parser);
    table.clearIndexClauses().addAllIndexClauses(remaining);
  }

  private boolean hasIndex(String name) {
    return IndexClauses.listOtherClauses(table, name, parser).size() < table.getIndexClausesCount();
  }

  /** Inserts {@code column} under a new id, which it returns. */
  @CanIgnoreReturnValue
  static int insertColumn(TableDefinition.Builder table, int index, ColumnDefinition column) {
    SqlLimits.checkLimit("the column count", table.getColumnsCount() + 1L, MAX_COLUMN_COUNT);
    if (!column.getHidden()) {
      checkNameIsFree(table, column.getName());
    }
    int columnId = table.getNextColumnId();
    table
        .addColumns(
            index,
            column.toBuilder().setColumn(column.getColumn().toBuilder().setColumnId(columnId)))
        .setNextColumnId(columnId + 1);
    return columnId;
  }

  static void checkKeyModel(TableDefinition.Builder table, int index) {
    ColumnDefinition column = table.getColumns(index);
    boolean isKey = index < table.getKeyColumnCount();
    boolean isAggregated = column.getColumn().getAggregation() != Aggregation.NO_AGGREGATION;
    checkValid(
        isAggregated == (table.getKeyModel() == KeyModel.AGGREGATE && !isKey),
        "Column '%s' %s: exactly the value columns of an AGGREGATE KEY table have one",
        column.getName(),
        isAggregated ? "cannot have an aggregation" : "needs an aggregation");
    checkValid(
        !isKey || !Types.isFloatingPoint(column.getColumn().getType()),
        "Key column '%s' cannot be FLOAT or DOUBLE; use DECIMAL",
        column.getName());
  }

  private static void checkNameIsFree(TableDefinition.Builder table, String name) {
    checkValid(
        !Ascii.toUpperCase(TableName.checkNewName(name)).startsWith(RESERVED_PREFIX),
        "Column name '%s' has the reserved prefix %s",
        name,
        RESERVED_PREFIX);
    if (table.getColumnsList().stream()
        .anyMatch(column -> column.getName().equalsIgnoreCase(name))) {
      throw createError(ErrorCode.COLUMN_EXISTS, "Duplicate column name '%s'", name);
    }
  }

  private int findIndex(ColumnPositionContext position) {
    return position.after == null ? 0 : getVisibleColumnIndex(decodeIdentifier(position.after)) + 1;
  }

  private void addColumn(ColumnDefinitionContext syntax, @Nullable ColumnPositionContext position) {
    ColumnDefinition column = ColumnDecoder.decodeColumn(syntax, DefinitionOrigin.NEW);
    int keyColumnCount = table.getKeyColumnCount();
    int lastIndex = syntax.key != null ? keyColumnCount : Tables.getVisibleColumns(table).size();
    int index = position == null ? lastIndex : findIndex(position);
    checkValid(
        index <= lastIndex, "Key column '%s' must precede the value columns", column.getName());
    checkValid(
        syntax.key != null || index >= keyColumnCount,
        "Column '%s' would precede a key column: add it with KEY, or after the key columns",
        column.getName());
    if (syntax.key != null) {
      rewriteCauses.add("Adding key column '%s'".formatted(column.getName()));
      table.setKeyColumnCount(keyColumnCount + 1);
    }
    if (column.getDefaultCurrentTimestamp()) {
      column = setStoredDefaultToNow(column);
    }
    checkValid(
        column.getColumn().getNullable() || column.getColumn().hasDefaultValue(),
        "NOT NULL column '%s' needs a DEFAULT for the existing rows",
        column.getName());
    // Loads round the default to the column's precision, but existing rows would read it unrounded.
    long unitMicros = Dates.MICROS_PER_SECOND / LongMath.pow(10, column.getDatetimePrecision());
    checkValid(
        !column.getColumn().getType().equals(Types.DATETIME)
            || column.getColumn().getDefaultValue().getIntegerValue() % unitMicros == 0,
        "The default of column '%s' has more fraction digits than %s",
        column.getName(),
        column.getDeclaredType());
    insertColumn(table, index, column);
    checkKeyModel(table, index);
  }

  /** Only the existing rows read the default that nodes know, because loads write their time. */
  private ColumnDefinition setStoredDefaultToNow(ColumnDefinition column) {
    Object time = RowConverter.getDefault(column, now.toInstant(), now.getZone());
    ColumnDefinition.Builder result = column.toBuilder();
    result.getColumnBuilder().setDefaultValue(Values.toLiteral(time, column.getColumn().getType()));
    return result.build();
  }

  private void dropColumn(String name) {
    int index = getVisibleColumnIndex(name);
    if (hasFixedRole(index)) {
      throw createUnsupportedError(
          "Dropping the key, partition, distribution or sequence column '%s'".formatted(name));
    }
    checkValid(
        Tables.getVisibleColumns(table).size() > 1,
        "Cannot drop '%s', the table's only column",
        name);
    table.removeColumns(index);
    IndexClauses.mapColumns(
        table,
        parser,
        names -> names.stream().filter(other -> !other.equalsIgnoreCase(name)).toList());
  }

  private void renameColumn(String name, String newName) {
    int index = getVisibleColumnIndex(name);
    if (!newName.equalsIgnoreCase(name)) {
      checkNameIsFree(table, newName);
    }
    table.getColumnsBuilder(index).setName(newName);
    IndexClauses.mapColumns(
        table,
        parser,
        names -> Lists.transform(names, other -> other.equalsIgnoreCase(name) ? newName : other));
  }

  private void modifyColumn(ModifyColumnContext syntax) {
    ColumnDefinition.Builder modified =
        ColumnDecoder.decodeColumn(syntax.columnDefinition(), DefinitionOrigin.STORED).toBuilder();
    int index = getVisibleColumnIndex(modified.getName());
    ColumnDefinition current = table.getColumns(index);
    if (syntax.columnDefinition().key != null && index >= table.getKeyColumnCount()) {
      throw createUnsupportedError("Making value column '%s' a key".formatted(current.getName()));
    }
    modified.getColumnBuilder().setColumnId(current.getColumn().getColumnId());
    ColumnDecoder.inheritDefault(syntax.columnDefinition(), current, modified);
    if (modified.getDefaultCurrentTimestamp() && Tables.hasAddedTime(current)) {
      modified.getColumnBuilder().setDefaultValue(current.getColumn().getDefaultValue());
    }
    ColumnChange change = ColumnChange.classifyChange(current, modified.build());
    table.setColumns(index, modified);
    if (change == ColumnChange.NONE) {
      table.getColumnsBuilder(index).setColumn(current.getColumn());
    } else if (change == ColumnChange.WIDENING && canWiden(index, current.getColumn())) {
      assignNewId(index);
      addLineage(index, current.getColumn());
    } else {
      rewriteCauses.add(
          "Changing column %s to %s"
              .formatted(
                  TablePrinter.formatColumn(current), TablePrinter.formatColumn(modified.build())));
      assignNewId(index);
    }
    checkKeyModel(table, index);
    if (syntax.columnPosition() != null) {
      List<String> names = new ArrayList<>(Tables.getNames(Tables.getVisibleColumns(table)));
      int newIndex = findIndex(syntax.columnPosition());
      names.add(newIndex > index ? newIndex - 1 : newIndex, names.remove(index));
      orderColumns(names);
    }
  }

  /** Nodes sort, route or order rows by the other columns, so those have one stored type. */
  private boolean canWiden(int index, Column previous) {
    return !hasFixedRole(index)
        && table.getColumnsList().stream()
                    .mapToInt(other -> StoredColumns.listStoredColumns(other.getColumn()).size())
                    .sum()
                + StoredColumns.listStoredColumns(previous).size()
            < MAX_COLUMN_COUNT;
  }

  private boolean hasFixedRole(int index) {
    ColumnDefinition column = table.getColumns(index);
    return index < table.getKeyColumnCount()
        || Tables.getPartitionColumns(table).contains(column)
        || Tables.getDistributionColumns(table).contains(column)
        || Tables.findSequenceColumn(table).equals(Optional.of(column));
  }

  private void addLineage(int index, Column previous) {
    ColumnLineage.Builder lineage =
        StoredColumns.getLineage(previous).toBuilder()
            .addEarlierColumns(StoredColumns.getLastGeneration(previous));
    if (!lineage.hasMarkerColumnId() && previous.getAggregation() != Aggregation.SUM) {
      lineage.setMarkerColumnId(table.getNextColumnId());
      table.setNextColumnId(table.getNextColumnId() + 1);
    }
    ColumnDefinition.Builder column = table.getColumnsBuilder(index);
    column.setColumn(StoredColumns.withLineage(column.getColumn(), lineage.build()));
  }

  /** A column_id never changes its definition (R5). */
  private void assignNewId(int index) {
    Column.Builder column = table.getColumnsBuilder(index).getColumnBuilder();
    int oldId = column.getColumnId();
    int newId = table.getNextColumnId();
    column.setColumnId(newId);
    table.setNextColumnId(newId + 1);
    sourceColumnIds.put(newId, requireNonNullElse(sourceColumnIds.remove(oldId), oldId));
    TableDecoder.replaceColumnId(table, oldId, newId);
  }

  /** Takes all visible columns, or else the new sort key of a DUPLICATE KEY table. */
  private void orderColumns(List<String> names) {
    List<ColumnDefinition> keyColumns = List.copyOf(Tables.getKeyColumns(table));
    Set<ColumnDefinition> columns = new LinkedHashSet<>();
    for (String name : names) {
      checkValid(
          columns.add(table.getColumns(getVisibleColumnIndex(name))),
          "Column '%s' is given twice",
          name);
    }
    boolean isSortKey = names.size() < Tables.getVisibleColumns(table).size();
    checkValid(
        !isSortKey || table.getKeyModel() == KeyModel.DUPLICATE,
        "ORDER BY must list every column of a %s KEY table",
        table.getKeyModel());
    columns.addAll(table.getColumnsList());
    table.clearColumns().addAllColumns(columns);
    if (isSortKey) {
      table.setKeyColumnCount(names.size());
      IntStream.range(0, names.size()).forEach(index -> checkKeyModel(table, index));
    } else {
      checkValid(
          Tables.getKeyColumns(table).containsAll(keyColumns),
          "The key columns %s must precede the value columns",
          Tables.getNames(keyColumns));
    }
    if (!Tables.getKeyColumns(table).equals(keyColumns)) {
      rewriteCauses.add("Changing the order of the key");
    }
  }

  private void setDefaultBuckets(SqlParser.DistributionClauseContext syntax) {
    Distribution distribution = TableDecoder.decodeDistribution(syntax, table);
    checkValid(
        table.getPartitioning().getKind() != Partitioning.Kind.NONE
            && distribution.getColumnIdsList().equals(table.getDistribution().getColumnIdsList()),
        "MODIFY DISTRIBUTION sets only the bucket count of the future partitions of a partitioned table. To change existing ones, use ALTER TABLE ... DISTRIBUTED BY");
    table.setDistribution(distribution).removeProperties(TableProperties.DYNAMIC_BUCKETS);
  }

  private void redistribute(SqlParser.RedistributeContext syntax) {
    Distribution distribution = TableDecoder.decodeDistribution(syntax.distributionClause(), table);
    checkValid(
        !distribution.getIsAutomatic(),
        "BUCKETS AUTO applies only to new partitions; use MODIFY DISTRIBUTION");
    rewrittenPartitionNames = Clauses.decodePartitionNames(syntax.partitionSelection());
    checkValid(
        rewrittenPartitionNames.isEmpty()
            || (syntax.getParent().getRuleContexts(DefinitionChangeContext.class).size() == 1
                && distribution
                    .getColumnIdsList()
                    .equals(table.getDistribution().getColumnIdsList())),
        "DISTRIBUTED BY for named partitions can change only their bucket count, in a statement of its own");
    changesOnlyBucketCount =
        distribution.getColumnIdsList().equals(table.getDistribution().getColumnIdsList());
    table.setDistribution(distribution);
    changesBuckets = true;
    rewriteCauses.add("Changing the distribution of existing partitions");
  }

  private void setProperties(Map<String, String> properties) {
    boolean isPartitioned = table.getPartitioning().getKind() != Partitioning.Kind.NONE;
    OptionalInt factor = TableProperties.removeReplicationFactor(properties, "");
    OptionalInt defaultFactor = TableProperties.removeDefaultReplicationFactor(properties);
    if (factor.isPresent() || defaultFactor.isPresent()) {
      table.setReplicationFactor(defaultFactor.orElseGet(factor::getAsInt));
      TableProperties.DYNAMIC_REPLICATION_NAMES.forEach(table::removeProperties);
      partitionReplicationFactor =
          isPartitioned ? factor : OptionalInt.of(table.getReplicationFactor());
    }
    TableProperties.checkStorable(properties, table.getReplicationFactor());
    table.putAllProperties(properties);
  }

  private int getVisibleColumnIndex(String name) {
    int index = Tables.getColumnIndex(table, name);
    checkValid(!table.getColumns(index).getHidden(), "Hidden column '%s' cannot be altered", name);
    return index;
  }
}
