package io.yardmaster.statement.command;

import static io.yardmaster.sql.Syntax.decodeIdentifier;
import static io.yardmaster.statement.support.Errors.checkValid;

import com.google.common.collect.Comparators;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.metadata.Feature;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.PartitionDefinition;
import io.yardmaster.metadata.proto.Partitioning;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.grammar.SqlParser.AddPartitionsContext;
import io.yardmaster.sql.grammar.SqlParser.AlterTableStatementContext;
import io.yardmaster.sql.grammar.SqlParser.DropPartitionContext;
import io.yardmaster.sql.grammar.SqlParser.RenamePartitionContext;
import io.yardmaster.sql.grammar.SqlParser.RenameTableContext;
import io.yardmaster.sql.grammar.SqlParser.ReplaceTableContext;
import io.yardmaster.sql.grammar.SqlParser.TableChangeContext;
import io.yardmaster.sql.grammar.SqlParser.ToggleIndexesContext;
import io.yardmaster.statement.definition.DefinitionEditor;
import io.yardmaster.statement.definition.PartitionDecoder;
import io.yardmaster.statement.definition.RewriteRequest;
import io.yardmaster.statement.definition.TableProperties;
import io.yardmaster.statement.index.IndexStatements;
import io.yardmaster.statement.rewrite.RewriteStatements;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.Errors;
import io.yardmaster.statement.support.TableName;
import io.yardmaster.statement.support.Tables;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;

/** ALTER TABLE. Changes of the definition are one command, and the others a {@link ClauseBatch}. */
public final class AlterTableStatement {
  private static final Duration MAX_PRECOMMIT_WAIT = Duration.ofSeconds(30);
  private static final Duration MAX_RETRY_INTERVAL = Duration.ofSeconds(1);

  private final AlterTableStatementContext statement;
  private final StatementContext context;
  private final Table table;
  private final ClauseBatch batch;
  private final SqlTextParser parser;
  private final ColumnOrderCheck columnOrder;

  /** The table's name after the clauses that have been added to {@link #batch}. */
  private TableName name;

  public AlterTableStatement(
      AlterTableStatementContext statement, StatementContext context, SqlTextParser parser) {
    this.statement = statement;
    this.context = context;
    this.name = context.resolveTableName(statement.qualifiedName());
    this.table = context.getTable(Privilege.ALTER_PRIV, name);
    this.batch = new ClauseBatch(context);
    this.parser = parser;
    this.columnOrder = new ColumnOrderCheck(context.getImage(), parser);
  }

  public void applyChanges() {
    if (!statement.tableChange().isEmpty()) {
      statement.tableChange().forEach(this::addChange);
      batch.executeCommands();
      return;
    }
    DefinitionEditor editor =
        new DefinitionEditor(
            table.definition().toBuilder()
                .setNextColumnId(
                    context.getImage().skipForgottenColumnIds(table.definition().getNextColumnId()))
                .build(),
            parser,
            context.getStartTime().atZone(context.getVariables().getTimeZone()));
    Map<String, String> properties = Clauses.decodeProperties(statement.propertiesClause());
    boolean discardsDeletedKeys = RewriteStatements.removeDiscardFlag(properties);
    properties.remove("timeout"); // A change has no deadline.
    boolean forcesRewrite = Clauses.removeFlag(properties, "rewrite", false);
    Clauses.refuseProperties(properties);
    statement.definitionChange().forEach(editor::applyChange);
    if (statement.indexOptions() != null) {
      editor.addIndex(
          decodeIdentifier(statement.index),
          statement.indexOptions(),
          statement.ifNotExists() != null);
    } else if (statement.index != null) {
      editor.dropIndex(decodeIdentifier(statement.index), statement.ifExists() != null);
    }
    editor.finishChanges(forcesRewrite);
    if (editor.getDefinition().getDistribution().getIsAutomatic()
        && !table.definition().getDistribution().getIsAutomatic()) {
      context.getImage().requireFeature(Feature.AUTOMATIC_BUCKETS, "BUCKETS AUTO");
    }
    if (editor.getDefinition().getColumnsList().stream().anyMatch(Tables::hasAddedTime)) {
      // Version 1 of the manifest has only one default for each column.
      context
          .getImage()
          .requireFinalCutOver("Adding a column with the current time as its default");
    }
    IndexStatements indexes = new IndexStatements(context, parser);
    TableDefinition definition =
        indexes.updateStoredIndexes(table.definition(), editor.getDefinition());
    Optional<RewriteRequest> rewrite = editor.findRewrite(definition);
    columnOrder.checkAlteration(table, rewrite.map(RewriteRequest::target).orElse(definition));
    OptionalInt replicationFactor = editor.findPartitionReplicationFactor();
    if (rewrite.isPresent()) {
      checkValid(
          replicationFactor.isEmpty()
              && definition.getReplicationFactor() == table.definition().getReplicationFactor(),
          "%s needs a rewrite, so replication_num must change in a statement of its own",
          rewrite.get().cause());

      new RewriteStatements(context).startRewrite(name, table, rewrite.get(), discardsDeletedKeys);
      return;
    }
    if (Iterables.any(
        definition.getColumnsList(), column -> StoredColumns.isWidened(column.getColumn()))) {
      context.getImage().requireFeature(Feature.WIDENED_COLUMNS, "Widening a column");
      new RewriteStatements(context).checkWidening(table, definition);
    }
    addCommand(
        Command.newBuilder()
            .setAlterTable(
                Command.AlterTable.newBuilder()
                    .setTableId(table.id())
                    .setExpectedDefinition(table.definition())
                    .setDefinition(definition)),
        List.of());
    replicationFactor.ifPresent(factor -> setReplicationFactor(List.of(), factor));
    executeAfterPrecommits();
    indexes.startNewBuilds(table, definition);
  }

  /** Replay refuses a widening while a staged pre-commit may be a partial update of the column. */
  private void executeAfterPrecommits() {
    while (true) {
      Set<Long> txnIds =
          Maps.filterValues(
                  context.getImage().unfinishedTransactions(),
                  transaction -> transaction.getStatus().getTableId() == table.id())
              .keySet();
      try {
        batch.executeCommands();
        return;
      } catch (YardmasterException e) {
        Duration timeout = MAX_PRECOMMIT_WAIT.minus(context.getElapsedTime());
        if (e.getCode() != ErrorCode.INVALID_TRANSACTION_STATE || !timeout.isPositive()) {
          throw e;
        }
        // The image may have lacked the pre-commit, and then no transaction need end.
        context.awaitResult(
            context
                .getCluster()
                .metadata()
                .awaitImage(
                    image -> !image.unfinishedTransactions().keySet().containsAll(txnIds),
                    Comparators.min(timeout, MAX_RETRY_INTERVAL))
                .handle((_, failure) -> failure == null));
      }
    }
  }

  private void modifyPartitions(SqlParser.ModifyPartitionsContext change) {
    List<String> partitionNames =
        change.identifier() == null
            ? Syntax.decodeIdentifiers(change.identifierList())
            : List.of(decodeIdentifier(change.identifier()));
    OptionalInt factor =
        TableProperties.decodePartitionProperties(
            Clauses.decodePropertyList(change.propertyList()));
    if (factor.isEmpty()) {
      var _ = table.selectPartitions(partitionNames); // The other properties have no effect.
    } else if (table.definition().getPartitioning().getKind() == Partitioning.Kind.NONE) {
      throw Errors.createError(
          ErrorCode.INVALID_ARGUMENT,
          "Table '%s' is not partitioned; use ALTER TABLE ... SET ('replication_num' = ...)",
          name);
    } else {
      setReplicationFactor(partitionNames, factor.getAsInt());
    }
  }

  /** Without {@code partitionNames} it applies to all partitions. */
  private void setReplicationFactor(List<String> partitionNames, int factor) {
    boolean isUnchanged =
        factor == table.definition().getReplicationFactor()
            && Tables.getPartitions(context.getImage(), table, partitionNames).stream()
                .allMatch(partition -> partition.getTargetReplicationFactor() == factor);
    if (isUnchanged) {
      return;
    }
    // A master of an earlier release would stop at the command.
    context.getImage().requireFeature(Feature.REPLICATION_CHANGES, "Changing replication_num");
    addCommand(
        Command.newBuilder()
            .setSetReplicationFactor(
                Command.SetReplicationFactor.newBuilder()
                    .setTableId(table.id())
                    .addAllPartitionNames(partitionNames)
                    .setReplicationFactor(factor)),
        partitionNames);
  }

  private void addChange(TableChangeContext change) {
    switch (change) {
      case AddPartitionsContext add ->
          addPartitions(add, new PartitionDecoder(table.definition()).decodeAddition(add));
      case DropPartitionContext drop -> dropPartition(drop);
      case RenamePartitionContext rename ->
          renamePartition(
              decodeIdentifier(rename.name),
              TableName.checkNewName(decodeIdentifier(rename.newName)));
      case SqlParser.DropTemporaryPartitionContext drop -> dropTemporaryPartition(drop);
      case SqlParser.ReplacePartitionsContext replace -> replacePartitions(replace);
      case RenameTableContext rename ->
          renameTable(TableName.checkNewName(decodeIdentifier(rename.identifier())));
      case SqlParser.ModifyPartitionsContext modify -> modifyPartitions(modify);
      case ToggleIndexesContext _ -> {} // Dumps have it. Every load maintains the indexes.
      default -> replaceTable((ReplaceTableContext) change);
    }
  }

  private void addCommand(Command.Builder command, List<String> partitionNames) {
    batch.addCommand(
        command.addResolvedTables(name.toResolvedTable(table.id())).build(), partitionNames);
  }

  private void addPartitions(AddPartitionsContext change, List<PartitionDefinition> definitions) {
    List<PartitionDefinition> partitions = definitions;
    CatalogStatements.checkReplicationFactors(context, definitions);
    if (change.temporary != null) {
      partitions =
          getTemporaryPartitions().definePartitions(definitions, batch.listInstalledPartitionIds());
    }
    addCommand(
        Command.newBuilder()
            .setConditional(
                change.partitionDefinition() != null
                    && change.partitionDefinition().ifNotExists() != null)
            .setAddPartitions(
                Command.AddPartitions.newBuilder()
                    .setTableId(table.id())
                    .addAllPartitions(partitions)),
        partitions.stream().map(PartitionDefinition::getName).toList());
  }

  private TemporaryPartitions getTemporaryPartitions() {
    return new TemporaryPartitions(context, table);
  }

  private void dropPartition(DropPartitionContext change) {
    String partitionName = decodeIdentifier(change.identifier());
    addCommand(
        Command.newBuilder()
            .setConditional(change.ifExists() != null)
            .setDropPartitions(
                Command.DropPartitions.newBuilder()
                    .setTableId(table.id())
                    .addNames(partitionName)
                    .setForce(change.force != null)),
        List.of(partitionName));
  }

  private void dropTemporaryPartition(SqlParser.DropTemporaryPartitionContext change) {
    List<String> partitionNames = List.of(decodeIdentifier(change.identifier()));
    batch.requireUnchanged(partitionNames);
    boolean ifExists = change.ifExists() != null;
    List<Command.Builder> commands = new ArrayList<>();
    Errors.ignoreErrorsIf(
        ifExists,
        () -> commands.add(getTemporaryPartitions().decodeDrop(change)),
        ErrorCode.PARTITION_NOT_FOUND);
    commands.forEach(command -> addCommand(command.setConditional(ifExists), partitionNames));
  }

  private void replacePartitions(SqlParser.ReplacePartitionsContext change) {
    List<String> partitionNames = new ArrayList<>(Clauses.decodePartitionNames(change.replaced));
    partitionNames.addAll(Clauses.decodePartitionNames(change.replacements));
    batch.requireUnchanged(partitionNames);
    addCommand(getTemporaryPartitions().decodeReplacement(change), partitionNames);
  }

  private void renamePartition(String partitionName, String newName) {
    addCommand(
        Command.newBuilder()
            .setRenamePartition(
                Command.RenamePartition.newBuilder()
                    .setTableId(table.id())
                    .setName(partitionName)
                    .setNewName(newName)),
        List.of(partitionName, newName));
  }

  private void renameTable(String newName) {
    CatalogStatements.checkRenamePrivileges(context, name, name.withTable(newName));
    columnOrder.checkNameRelease("rename", name);
    addCommand(
        Command.newBuilder()
            .setRenameTable(
                Command.RenameTable.newBuilder().setTableId(table.id()).setNewName(newName)),
        List.of());
    name = name.withTable(newName);
  }

  private void replaceTable(ReplaceTableContext change) {
    TableName otherName = name.withTable(decodeIdentifier(change.identifier()));
    CatalogStatements.checkRenamePrivileges(context, name, otherName);
    CatalogStatements.checkRenamePrivileges(context, otherName, name);
    checkValid(!otherName.equals(name), "Cannot replace table '%s' with itself", name);
    Map<String, String> properties = Clauses.decodeProperties(change.propertiesClause());
    boolean dropsTable = !Clauses.removeFlag(properties, "swap", true);
    boolean discardsLoads = Clauses.removeFlag(properties, "discard_concurrent_loads", false);
    Clauses.refuseProperties(properties);
    if (dropsTable) {
      context.checkPrivilege(Privilege.DROP_PRIV, name);
    }
    Table replacement = context.getTable(Privilege.ALTER_PRIV, otherName);
    columnOrder.checkSwap(table, replacement);
    long otherId = replacement.id();
    addCommand(
        Command.newBuilder()
            .addResolvedTables(otherName.toResolvedTable(otherId))
            .setDiscardsLoads(discardsLoads)
            .setSwapTables(
                Command.SwapTables.newBuilder()
                    .setTableId(table.id())
                    .setOtherTableId(otherId)
                    .setDropTable(dropsTable)),
        List.of());
    name = otherName;
  }
}
