package io.yardmaster.statement.definition;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.getSourceText;
import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.base.Ascii;
import com.google.common.collect.Lists;
import com.google.common.math.LongMath;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.ingest.row.ColumnValues;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.protocol.Aggregation;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.grammar.SqlParser.AddColumnsContext;
import io.yardmaster.sql.grammar.SqlParser.ColumnDefinitionContext;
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
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Applies ALTER TABLE's changes to a definition. Nodes cannot rewrite data, so only the changes
 * that self-describing rowsets absorb are possible (R5).
 */
public final class DefinitionEditor {
  static final int MAX_COLUMN_COUNT = 2_048;

  private static final String RESERVED_PREFIX = "__DORIS_";

  private final TableDefinition.Builder table;
  private final SqlTextParser parser;
  private final ZonedDateTime now;

  public DefinitionEditor(TableDefinition definition, SqlTextParser parser, ZonedDateTime now) {
    this.table = definition.toBuilder();
    this.parser = parser;
    this.now = now;
  }

  public TableDefinition getDefinition() {
    return table.build();
  }

  public void applyChange(DefinitionChangeContext change) {
    switch (change) {
      case AddColumnsContext add ->
          add.columnDefinition().forEach(column -> addColumn(column, findInsertionIndex(add)));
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
      case ModifyColumnContext modify -> modifyColumn(modify.columnDefinition());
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

  private int findInsertionIndex(AddColumnsContext syntax) {
    if (syntax.after != null) {
      return getVisibleColumnIndex(decodeIdentifier(syntax.after)) + 1;
    }
    return syntax.first != null ? 0 : Tables.getVisibleColumns(table).size();
  }

  private void addColumn(ColumnDefinitionContext syntax, int index) {
    ColumnDefinition column = ColumnDecoder.decodeColumn(syntax, DefinitionOrigin.NEW);
    if (syntax.key != null || index < table.getKeyColumnCount()) {
      throw createUnsupportedError("Adding key column '%s'".formatted(column.getName()));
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
    ColumnDefinition column = table.getColumns(index);
    if (index < table.getKeyColumnCount()
        || Tables.getPartitionColumns(table).contains(column)
        || Tables.getDistributionColumns(table).contains(column)
        || Tables.findSequenceColumn(table).equals(Optional.of(column))) {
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

  private void modifyColumn(ColumnDefinitionContext syntax) {
    // The statement must repeat the stored default.
    ColumnDefinition.Builder modified =
        ColumnDecoder.decodeColumn(syntax, DefinitionOrigin.STORED).toBuilder();
    int index = getVisibleColumnIndex(modified.getName());
    ColumnDefinition current = table.getColumns(index);
    modified.getColumnBuilder().setColumnId(current.getColumn().getColumnId());
    if (modified.getDefaultCurrentTimestamp() && Tables.hasAddedTime(current)) {
      modified.getColumnBuilder().setDefaultValue(current.getColumn().getDefaultValue());
    }
    boolean keepsLength =
        modified.getMaxLength() == 0
            || (current.getMaxLength() > 0 && modified.getMaxLength() >= current.getMaxLength());
    boolean becomesKey = syntax.key != null && index >= table.getKeyColumnCount();
    if (!modified.getColumn().equals(current.getColumn())
        || (current.getDefaultCurrentTimestamp() && !modified.getDefaultCurrentTimestamp())
        || (ColumnValues.holdsJson(modified) && !ColumnValues.holdsJson(current))
        || !keepsLength
        || becomesKey
        || modified.getDatetimePrecision() < current.getDatetimePrecision()) {
      throw createError(
          ErrorCode.NOT_SUPPORTED,
          "MODIFY COLUMN '%s' is supported only to widen a string or a DATETIME precision, or to change the comment; the rest must stay %s. Storage nodes cannot convert stored values: pause the loads, copy the rows to a new table with INSERT ... SELECT, and use ALTER TABLE ... REPLACE WITH TABLE, which fails if a load was missed",
          current.getName(),
          TablePrinter.formatColumn(current));
    }
    table.setColumns(index, modified);
  }

  private void setProperties(Map<String, String> properties) {
    if (TableProperties.removeReplicationFactor(properties, table.getReplicationFactor())
        != table.getReplicationFactor()) {
      throw createUnsupportedError("Changing replication_num");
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
