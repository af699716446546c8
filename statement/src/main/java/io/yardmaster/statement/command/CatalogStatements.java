package io.yardmaster.statement.command;

import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.sql.Syntax.getSourceText;
import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.collect.Lists;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.RecycledObject.Kind;
import io.yardmaster.metadata.proto.ViewDefinition;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.sql.grammar.SqlParser.CatalogStatementContext;
import io.yardmaster.sql.grammar.SqlParser.CreateDatabaseContext;
import io.yardmaster.sql.grammar.SqlParser.CreateTableStatementContext;
import io.yardmaster.sql.grammar.SqlParser.CreateViewStatementContext;
import io.yardmaster.sql.grammar.SqlParser.DropDatabaseContext;
import io.yardmaster.sql.grammar.SqlParser.DropTableContext;
import io.yardmaster.sql.grammar.SqlParser.RecoverDatabaseContext;
import io.yardmaster.sql.grammar.SqlParser.RecoverPartitionContext;
import io.yardmaster.sql.grammar.SqlParser.RecoverTableContext;
import io.yardmaster.sql.grammar.SqlParser.RecoveryOptionsContext;
import io.yardmaster.sql.grammar.SqlParser.RenameDatabaseContext;
import io.yardmaster.sql.grammar.SqlParser.TruncateTableContext;
import io.yardmaster.statement.definition.TableDecoder;
import io.yardmaster.statement.read.QueryRunner;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.Errors;
import io.yardmaster.statement.support.TableName;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;

/** Creates, drops and recovers databases, tables and views. */
public final class CatalogStatements {
  private final StatementContext context;

  public CatalogStatements(StatementContext context) {
    this.context = context;
  }

  public void executeStatement(CatalogStatementContext statement) {
    switch (statement) {
      case CreateDatabaseContext create ->
          Errors.ignoreErrorsIf(
              create.ifNotExists() != null,
              () -> createDatabase(create),
              ErrorCode.DATABASE_EXISTS);
      case DropDatabaseContext drop ->
          Errors.ignoreErrorsIf(
              drop.ifExists() != null, () -> dropDatabase(drop), ErrorCode.DATABASE_NOT_FOUND);
      case RenameDatabaseContext rename -> renameDatabase(rename);
      case DropTableContext drop ->
          Errors.ignoreErrorsIf(
              drop.ifExists() != null,
              () -> dropRelation(drop),
              ErrorCode.TABLE_NOT_FOUND,
              ErrorCode.DATABASE_NOT_FOUND);
      case TruncateTableContext truncate -> truncateTable(truncate);
      case RecoverDatabaseContext recover -> recoverDatabase(recover);
      case RecoverTableContext recover -> recoverTable(recover);
      default -> recoverPartition((RecoverPartitionContext) statement);
    }
  }

  /** Executes CREATE TABLE with a column list or LIKE. */
  public void createTable(CreateTableStatementContext statement) {
    TableName name = context.resolveTableName(statement.name);
    context.checkPrivilege(Privilege.CREATE_PRIV, name);
    Command.CreateTable command =
        statement.template == null
            ? TableDecoder.decodeTable(name, statement.tableDefinition())
            : TableDecoder.copyTable(
                name,
                context.getTable(
                    Privilege.SELECT_PRIV, context.resolveTableName(statement.template)));
    Errors.ignoreErrorsIf(
        statement.ifNotExists() != null,
        () -> context.executeCommand(Command.newBuilder().setCreateTable(command)),
        ErrorCode.TABLE_EXISTS);
  }

  public void createView(CreateViewStatementContext statement, QueryRunner queries) {
    TableName name = context.resolveTableName(statement.qualifiedName());
    context.checkPrivilege(
        statement.alter == null ? Privilege.CREATE_PRIV : Privilege.ALTER_PRIV, name);
    boolean exists =
        context.getImage().catalog().getDatabase(name.database()).views().containsKey(name.table());
    boolean replaces = exists && (statement.replace != null || statement.alter != null);
    if (replaces) {
      context.checkPrivilege(Privilege.ALTER_PRIV, name);
    } else if (statement.alter != null) {
      throw createError(ErrorCode.TABLE_NOT_FOUND, "View '%s' doesn't exist", name);
    }
    checkValid(context.getText().parameterCount() == 0, "View '%s' cannot have parameters", name);
    ViewDefinition view =
        ViewDefinition.newBuilder()
            .setName(TableName.checkNewName(name.table()))
            .setQueryText(getSourceText(statement.query()))
            .setDefaultDatabase(context.findCurrentDatabase().orElse(name.database()))
            .addAllColumnNames(
                statement.viewColumn().stream()
                    .map(column -> decodeIdentifier(column.identifier()))
                    .toList())
            .setComment(Clauses.decodeComment(statement.commentClause()))
            .build();
    // Planned as the user's own query, which checks SELECT_PRIV on its tables.
    checkViewColumns(view, queries.planQuery(context, statement.query()).columns());
    Errors.ignoreErrorsIf(
        statement.ifNotExists() != null,
        () ->
            context.executeCommand(
                Command.newBuilder()
                    .setCreateView(
                        Command.CreateView.newBuilder()
                            .setDatabase(name.database())
                            .setView(view)
                            .setReplace(replaces))),
        ErrorCode.TABLE_EXISTS);
  }

  /** Grants follow names, so moving data to another name could otherwise expose it. */
  static void checkRenamePrivileges(StatementContext context, TableName name, TableName newName) {
    context.checkPrivilege(Privilege.ALTER_PRIV, name);
    context.checkPrivilege(Privilege.CREATE_PRIV, newName);
    if (!newName.equals(name)) {
      context.checkPrivilege(Privilege.SELECT_PRIV, name);
    }
  }

  private static void checkViewColumns(ViewDefinition view, List<ResultColumn> columns) {
    List<String> names =
        view.getColumnNamesCount() > 0
            ? view.getColumnNamesList()
            : Lists.transform(columns, ResultColumn::name);
    checkValid(
        names.size() == columns.size(),
        "View '%s' names %d columns, but its query has %d",
        view.getName(),
        names.size(),
        columns.size());
    Set<String> distinctNames = new TreeSet<>(String.CASE_INSENSITIVE_ORDER);
    for (String name : names) {
      if (!distinctNames.add(name)) {
        throw createError(ErrorCode.COLUMN_EXISTS, "Duplicate column name '%s'", name);
      }
    }
  }

  private void createDatabase(CreateDatabaseContext statement) {
    String name = TableName.decodeDatabaseName(statement.qualifiedName());
    context.checkPrivilege(Privilege.CREATE_PRIV, getScope(name));
    Clauses.refuseProperties(Clauses.decodeProperties(statement.propertiesClause()));
    context.executeCommand(
        Command.newBuilder()
            .setCreateDatabase(
                Command.CreateDatabase.newBuilder().setName(checkNewDatabaseName(name))));
  }

  private void dropDatabase(DropDatabaseContext statement) {
    String name = TableName.decodeDatabaseName(statement.qualifiedName());
    context.checkPrivilege(Privilege.DROP_PRIV, getScope(name));
    context.executeCommand(
        Command.newBuilder()
            .setDropDatabase(
                Command.DropDatabase.newBuilder().setName(name).setForce(statement.force != null)));
  }

  private void renameDatabase(RenameDatabaseContext statement) {
    String name = TableName.decodeDatabaseName(statement.qualifiedName());
    String newName = checkNewDatabaseName(decodeIdentifier(statement.identifier()));
    checkRenamePrivileges(context, getScope(name), getScope(newName));
    context.executeCommand(
        Command.newBuilder()
            .setRenameDatabase(
                Command.RenameDatabase.newBuilder().setName(name).setNewName(newName)));
  }

  private void dropRelation(DropTableContext statement) {
    TableName name = context.resolveTableName(statement.qualifiedName());
    context.checkPrivilege(Privilege.DROP_PRIV, name);
    context.executeCommand(
        statement.view != null
            ? Command.newBuilder()
                .setDropView(
                    Command.DropView.newBuilder()
                        .setDatabase(name.database())
                        .setName(name.table()))
            : Command.newBuilder()
                .setDropTable(
                    Command.DropTable.newBuilder()
                        .setTableId(context.getTable(Privilege.DROP_PRIV, name).id())
                        .setForce(statement.force != null)));
  }

  private void truncateTable(TruncateTableContext statement) {
    TableName name = context.resolveTableName(statement.qualifiedName());
    Table table =
        context.getTable(statement.force == null ? Privilege.LOAD_PRIV : Privilege.DROP_PRIV, name);
    context.executeCommand(
        Command.newBuilder()
            .setTruncate(
                Command.Truncate.newBuilder()
                    .setTableId(table.id())
                    .addAllPartitionNames(
                        Clauses.decodePartitionNames(statement.partitionSelection()))
                    .setForce(statement.force != null)));
  }

  private void recoverDatabase(RecoverDatabaseContext statement) {
    Command.Recover.Builder recover =
        decodeRecovery(
            Kind.DATABASE,
            TableName.decodeDatabaseName(statement.qualifiedName()),
            statement.recoveryOptions());
    checkRenamePrivileges(
        context, getScope(recover.getName()), getScope(checkNewDatabaseName(recover.getNewName())));
    context.executeCommand(Command.newBuilder().setRecover(recover));
  }

  private void recoverTable(RecoverTableContext statement) {
    TableName name = context.resolveTableName(statement.qualifiedName());
    Command.Recover.Builder recover =
        decodeRecovery(Kind.TABLE, name.table(), statement.recoveryOptions());
    checkRenamePrivileges(context, name, name.withTable(recover.getNewName()));
    context.executeCommand(
        Command.newBuilder()
            .setRecover(
                recover.setParentId(
                    context.getImage().catalog().getDatabase(name.database()).id())));
  }

  private void recoverPartition(RecoverPartitionContext statement) {
    Table table =
        context.getTable(Privilege.ALTER_PRIV, context.resolveTableName(statement.qualifiedName()));
    context.executeCommand(
        Command.newBuilder()
            .setRecover(
                decodeRecovery(
                        Kind.PARTITION,
                        decodeIdentifier(statement.identifier()),
                        statement.recoveryOptions())
                    .setParentId(table.id())));
  }

  private static Command.Recover.Builder decodeRecovery(
      Kind kind, String name, RecoveryOptionsContext options) {
    return Command.Recover.newBuilder()
        .setKind(kind)
        .setName(name)
        .setId(options.id == null ? 0 : Clauses.decodeLong(options.id))
        .setNewName(
            options.newName == null
                ? name
                : TableName.checkNewName(decodeIdentifier(options.newName)));
  }

  private static String checkNewDatabaseName(String name) {
    if (TableName.isInformationSchema(name)) {
      throw createError(ErrorCode.DATABASE_EXISTS, "Database '%s' is built in", name);
    }
    return TableName.checkNewName(name);
  }

  private static TableName getScope(String database) {
    return new TableName(database, Identity.ALL);
  }
}
