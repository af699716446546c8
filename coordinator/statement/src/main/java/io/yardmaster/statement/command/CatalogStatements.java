package io.yardmaster.statement.command;

import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.base.Ascii;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.RecycledObject.Kind;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlParser.CatalogStatementContext;
import io.yardmaster.sql.grammar.SqlParser.CleanLabelContext;
import io.yardmaster.sql.grammar.SqlParser.CreateDatabaseContext;
import io.yardmaster.sql.grammar.SqlParser.CreateTableStatementContext;
import io.yardmaster.sql.grammar.SqlParser.DropDatabaseContext;
import io.yardmaster.sql.grammar.SqlParser.DropTableContext;
import io.yardmaster.sql.grammar.SqlParser.PurgeRecycleBinContext;
import io.yardmaster.sql.grammar.SqlParser.RecoverDatabaseContext;
import io.yardmaster.sql.grammar.SqlParser.RecoverPartitionContext;
import io.yardmaster.sql.grammar.SqlParser.RecoverTableContext;
import io.yardmaster.sql.grammar.SqlParser.RecoveryOptionsContext;
import io.yardmaster.sql.grammar.SqlParser.RenameDatabaseContext;
import io.yardmaster.sql.grammar.SqlParser.TruncateTableContext;
import io.yardmaster.statement.definition.TableDecoder;
import io.yardmaster.statement.index.IndexStatements;
import io.yardmaster.statement.security.Identity;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.Errors;
import io.yardmaster.statement.support.TableName;
import java.util.List;

/** Creates, drops and recovers databases and tables, drops views, and releases labels. */
public final class CatalogStatements {
  private final StatementContext context;
  private final SqlTextParser parser;

  public CatalogStatements(StatementContext context, SqlTextParser parser) {
    this.context = context;
    this.parser = parser;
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
      case CleanLabelContext clean -> releaseLabels(clean);
      case RecoverTableContext recover -> recoverTable(recover);
      case PurgeRecycleBinContext purge -> purgeRecycleBin(purge);
      default -> recoverPartition((RecoverPartitionContext) statement);
    }
  }

  /** Executes CREATE TABLE with a column list or LIKE. */
  public void createTable(CreateTableStatementContext statement, IndexStatements indexes) {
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
        () ->
            context.executeCommand(
                Command.newBuilder()
                    .setCreateTable(indexes.storeIndexes(applyFeatureLevel(context, command)))),
        ErrorCode.TABLE_EXISTS);
  }

  /** Returns {@code command} without what an earlier release would misread, or throws (S14). */
  public static Command.CreateTable applyFeatureLevel(
      StatementContext context, Command.CreateTable command) {
    checkReplicationFactors(context, command.getPartitionsList());
    Command.CreateTable.Builder result = command.toBuilder();
    if (!context.getImage().supports(Feature.AUTOMATIC_BUCKETS)) {
      result.getDefinitionBuilder().getDistributionBuilder().clearIsAutomatic();
    }
    return result.build();
  }

  static void checkReplicationFactors(
      StatementContext context, List<PartitionDefinition> partitions) {
    if (partitions.stream().anyMatch(partition -> partition.getReplicationFactor() != 0)) {
      context
          .getImage()
          .requireFeature(
              Feature.REPLICATION_CHANGES,
              "A partition with another replication_num than its table");
    }
  }

  /** Grants follow names, so moving data to another name could otherwise expose it. */
  static void checkRenamePrivileges(StatementContext context, TableName name, TableName newName) {
    context.checkPrivilege(Privilege.ALTER_PRIV, name);
    context.checkPrivilege(Privilege.CREATE_PRIV, newName);
    if (!newName.equals(name)) {
      context.checkPrivilege(Privilege.SELECT_PRIV, name);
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
    checkDatabaseRelease("drop", name);
    context.executeCommand(
        Command.newBuilder()
            .setDropDatabase(
                Command.DropDatabase.newBuilder().setName(name).setForce(statement.force != null)));
  }

  private void renameDatabase(RenameDatabaseContext statement) {
    String name = TableName.decodeDatabaseName(statement.qualifiedName());
    String newName = checkNewDatabaseName(decodeIdentifier(statement.identifier()));
    checkRenamePrivileges(context, getScope(name), getScope(newName));
    checkDatabaseRelease("rename", name);
    context.executeCommand(
        Command.newBuilder()
            .setRenameDatabase(
                Command.RenameDatabase.newBuilder().setName(name).setNewName(newName)));
  }

  private void checkDatabaseRelease(String operation, String name) {
    var _ = context.getImage().catalog().getDatabase(name);
    new ColumnOrderCheck(context.getImage(), parser).checkDatabaseRelease(operation, name);
  }

  private void dropRelation(DropTableContext statement) {
    TableName name = context.resolveTableName(statement.qualifiedName());
    context.checkPrivilege(Privilege.DROP_PRIV, name);
    Command.Builder command = Command.newBuilder();
    if (statement.view != null) {
      command.getDropViewBuilder().setDatabase(name.database()).setName(name.table());
    } else {
      long tableId = context.getTable(Privilege.DROP_PRIV, name).id();
      command.addResolvedTables(name.toResolvedTable(tableId));
      command.getDropTableBuilder().setTableId(tableId).setForce(statement.force != null);
    }
    if (statement.view == null
        || context
            .getImage()
            .catalog()
            .getDatabase(name.database())
            .views()
            .containsKey(name.table())) {
      new ColumnOrderCheck(context.getImage(), parser).checkNameRelease("drop", name);
    }
    context.executeCommand(command);
  }

  private void truncateTable(TruncateTableContext statement) {
    TableName name = context.resolveTableName(statement.qualifiedName());
    Table table =
        context.getTable(statement.force == null ? Privilege.LOAD_PRIV : Privilege.DROP_PRIV, name);
    Command.Truncate.Builder truncation =
        Command.Truncate.newBuilder()
            .setTableId(table.id())
            .addAllPartitionNames(Clauses.decodePartitionNames(statement.partitionSelection()))
            .setForce(statement.force != null);
    try {
      context.executeCommand(
          Command.newBuilder()
              .addResolvedTables(name.toResolvedTable(table.id()))
              .setTruncate(truncation));
    } catch (YardmasterException e) {
      if (e.getCode() == ErrorCode.OUTCOME_UNKNOWN) {
        context.markRowsCommitted();
      }
      throw e;
    }
    context.markRowsCommitted();
  }

  private void releaseLabels(CleanLabelContext statement) {
    context.checkGlobalPrivilege(Privilege.ADMIN_PRIV);

    Command.ReleaseLabels.Builder release =
        Command.ReleaseLabels.newBuilder()
            .setDatabase(TableName.decodeDatabaseName(statement.databaseClause().qualifiedName()))
            .setForce(statement.force != null);
    if (statement.label != null) {
      release.setLabel(Clauses.decodeNameOrString(statement.label));
    }
    context.executeCommand(Command.newBuilder().setReleaseLabels(release));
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
    TableName name = context.resolveTableName(statement.qualifiedName());
    Table table = context.getTable(Privilege.ALTER_PRIV, name);
    context.executeCommand(
        Command.newBuilder()
            .addResolvedTables(name.toResolvedTable(table.id()))
            .setRecover(
                decodeRecovery(
                        Kind.PARTITION,
                        decodeIdentifier(statement.identifier()),
                        statement.recoveryOptions())
                    .setParentId(table.id())));
  }

  private void purgeRecycleBin(PurgeRecycleBinContext statement) {
    context.checkGlobalPrivilege(Privilege.ADMIN_PRIV);

    String columnName = Clauses.decodeNameOrString(statement.nameOrString());
    Kind kind =
        switch (Ascii.toLowerCase(columnName)) {
          case "dbid" -> Kind.DATABASE;
          case "tableid" -> Kind.TABLE;
          case "partitionid" -> Kind.PARTITION;
          default ->
              throw createError(
                  ErrorCode.INVALID_ARGUMENT,
                  "Invalid column '%s': expected DbId, TableId or PartitionId",
                  columnName);
        };
    context.executeCommand(
        Command.newBuilder()
            .setPurgeRecycleBin(
                Command.PurgeRecycleBin.newBuilder()
                    .setKind(kind)
                    .setId(Clauses.decodeLong(statement.id))));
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
