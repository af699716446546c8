package io.yardmaster.statement.write;

import static io.yardmaster.sql.Syntax.decodeIdentifiers;
import static io.yardmaster.sql.Syntax.getSourceText;
import static io.yardmaster.statement.support.Errors.checkValid;
import static io.yardmaster.statement.support.Errors.createError;

import com.google.common.collect.Lists;
import io.yardmaster.cluster.LateReplicasException;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.TextCodec;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.BatchBuilder;
import io.yardmaster.ingest.LoadRequest;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.ingest.row.ColumnValues;
import io.yardmaster.ingest.row.RowConverter;
import io.yardmaster.metadata.PartitionIndex;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.Abort;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.metadata.proto.Command;
import io.yardmaster.metadata.proto.TableDefinition;
import io.yardmaster.planner.plan.QueryPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.KeyModel;
import io.yardmaster.query.QueryResult;
import io.yardmaster.sql.Syntax;
import io.yardmaster.sql.SyntaxTreeBuilder;
import io.yardmaster.sql.grammar.SqlParser.CreateTableStatementContext;
import io.yardmaster.sql.grammar.SqlParser.InsertRowContext;
import io.yardmaster.sql.grammar.SqlParser.InsertStatementContext;
import io.yardmaster.sql.grammar.SqlParser.QueryContext;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.statement.command.CatalogStatements;
import io.yardmaster.statement.definition.ColumnTypes;
import io.yardmaster.statement.definition.TableDecoder;
import io.yardmaster.statement.index.IndexStatements;
import io.yardmaster.statement.read.QueryRunner;
import io.yardmaster.statement.security.Privilege;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementResult;
import io.yardmaster.statement.session.SystemVariables;
import io.yardmaster.statement.support.Clauses;
import io.yardmaster.statement.support.ScannedTables;
import io.yardmaster.statement.support.TableName;
import io.yardmaster.statement.support.Tables;
import java.time.Duration;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** INSERT and CREATE TABLE AS SELECT. */
public final class InsertStatements {
  /** Keeps a batch small even if each expression yields a string of 1 MiB. */
  private static final long MAX_VALUES_BATCH_BYTES = 1 << 20;

  private static final Duration LOADER_ABORT_TIMEOUT = Duration.ofHours(1);

  private final StatementContext context;
  private final QueryRunner queries;
  private final LoadService loads;

  public InsertStatements(StatementContext context, QueryRunner queries, LoadService loads) {
    this.context = context;
    this.queries = queries;
    this.loads = loads;
  }

  public StatementResult insertRows(InsertStatementContext statement) {
    Table table = resolveTable(statement);
    LoadRequest.Builder request = createRequest(statement, table);
    if (statement.overwrite == null) {
      return loadSource(statement, request.build());
    }
    // A label would stay taken after a replacement that failed, and so report a retry as done.
    if (statement.label != null || statement.temporary != null) {
      throw Syntax.createUnsupportedError("INSERT OVERWRITE with a label or a temporary partition");
    }

    return context.getVariables().isEnabled(SystemVariables.OVERWRITE_REJECTS_LOADS)
        ? new LoadFence(context, table, decodePartitionNames(statement))
            .runFenced(() -> overwritePartitions(statement))
        : overwritePartitions(statement);
  }

  private Table resolveTable(InsertStatementContext statement) {
    Table table =
        context.getTable(Privilege.LOAD_PRIV, context.resolveTableName(statement.qualifiedName()));
    return statement.temporary == null
        ? table
        : table.viewTemporaryPartitions(decodePartitionNames(statement));
  }

  private static List<String> decodePartitionNames(InsertStatementContext statement) {
    return Clauses.decodePartitionNames(statement.partitionSelection());
  }

  /** Resolves the target again, because a fence replaces the snapshot that the query will read. */
  private StatementResult overwritePartitions(InsertStatementContext statement) {
    Table table = resolveTable(statement);
    LoadRequest.Builder request = createRequest(statement, table);
    List<PartitionIndex.Entry> partitions = table.selectPartitions(decodePartitionNames(statement));
    try (PartitionOverwrite overwrite = new PartitionOverwrite(context, table)) {
      if (statement.detected == null) {
        overwrite.createCopies(partitions);
      }
      StatementResult result =
          PartitionOverwrite.runLoad(
              () ->
                  loadSource(
                      statement,
                      request
                          .setPartial(false)
                          .setTargetPartitionIds(overwrite::getCopyId)
                          .build()));
      overwrite.installCopies(
          /* replacesAllRows= */ statement.detected == null
              && decodePartitionNames(statement).isEmpty());
      return result;
    }
  }

  private QueryPlan planStoredQuery(QueryContext query, List<ColumnDefinition> columns) {
    List<DataType> types = columns.stream().map(column -> column.getColumn().getType()).toList();
    LongDecimals decimals =
        new LongDecimals(types, value -> SqlLoads.findLongDecimal(value, context));
    return queries.planStoredQuery(
        context,
        decimals.rewriteQuery(new SyntaxTreeBuilder(context.getText()).buildQuery(query)),
        types);
  }

  private StatementResult loadSource(InsertStatementContext statement, LoadRequest request) {
    if (statement.query() != null) {
      return loadQueryResult(request, planStoredQuery(statement.query(), request.columns()));
    }
    Iterator<InsertRowContext> rows = statement.insertRow().iterator();
    return SqlLoads.loadRows(
        loads,
        request,
        () -> rows.hasNext() ? evaluateRows(rows, request.columns()) : null,
        context);
  }

  /** The table is visible, and empty, while it is being loaded. It is dropped if the load fails. */
  public StatementResult createTableAsSelect(
      CreateTableStatementContext statement, IndexStatements indexes) {
    TableName name = context.resolveTableName(statement.name);
    context.checkPrivilege(Privilege.CREATE_PRIV, name);
    context.checkPrivilege(Privilege.LOAD_PRIV, name);
    QueryPlan plan = queries.planQuery(context, statement.query());
    Command.CreateTable command =
        statement.tableDefinition().tableElement().isEmpty()
            ? TableDecoder.decodeTable(
                name,
                statement.tableDefinition(),
                Lists.transform(plan.columns(), ColumnTypes::describeResult))
            : TableDecoder.decodeTable(name, statement.tableDefinition());
    Optional<Table> existing =
        context.getImage().catalog().findTable(name.database(), name.table());
    if (statement.ifNotExists() != null && existing.isPresent()) {
      if (existing.get().awaitsFirstLoad()) {
        throw createError(
            ErrorCode.CONFLICT,
            "Table '%s' exists, but its CREATE TABLE AS SELECT has not stored the rows. Retry once that statement has succeeded or the table is dropped",
            name.table());
      }
      return StatementResult.EMPTY;
    }
    long loaderTxnId = context.awaitResult(context.getCluster().master().allocateTxnId().copy());
    long tableId =
        createLoadedTable(
            name,
            indexes.storeIndexes(CatalogStatements.applyFeatureLevel(context, command)).toBuilder()
                .setLoaderTxnId(loaderTxnId)
                .build());
    try {
      // The load begins at the statement's snapshot, which the query reads and which lacks the
      // table.
      Table table = context.getCluster().metadata().getImage().catalog().getTable(tableId);
      LoadRequest request = SqlLoads.createRequest(table, context).build();
      return loadQueryResult(request, planStoredQuery(statement.query(), request.columns()));
    } catch (RuntimeException e) {
      dropCreatedTable(name, tableId, YardmasterException.from(e));
      throw e;
    }
  }

  /** The command can fail after it has created the table, such as when its replicas are late. */
  private long createLoadedTable(TableName name, Command.CreateTable command) {
    try {
      return context.executeCommand(Command.newBuilder().setCreateTable(command)).getObjectId();
    } catch (LateReplicasException e) {
      dropCreatedTable(name, e.getObjectId(), e);
      throw e;
    } catch (YardmasterException e) {
      // The master drops the table of an aborted loader, even if it is created only later.
      var _ =
          context
              .getCluster()
              .master()
              .abort(
                  Abort.newBuilder()
                      .setTxnId(command.getLoaderTxnId())
                      .setReason("its CREATE TABLE failed")
                      .build(),
                  LOADER_ABORT_TIMEOUT);
      throw e;
    }
  }

  private void dropCreatedTable(TableName name, long tableId, YardmasterException loadFailure) {
    Command.DropTable.Builder drop =
        Command.DropTable.newBuilder().setTableId(tableId).setForceIfUnused(true);
    try {
      // Replay purges the table only before a commit, so that is safe after an unknown outcome.
      if (!tryDropUnloadedTable(tableId) && loadFailure.getCode() != ErrorCode.OUTCOME_UNKNOWN) {
        // Into the recycle bin, if another client has already loaded rows.
        context.executeCommand(
            Command.newBuilder()
                .setDropTable(drop)
                .addResolvedTables(name.toResolvedTable(tableId)));
      }
    } catch (YardmasterException e) {
      throw new YardmasterException(
          loadFailure.getCode(),
          "%s. Cannot drop the new table: %s".formatted(loadFailure.getMessage(), e.getMessage()),
          e);
    }
  }

  private boolean tryDropUnloadedTable(long tableId) {
    try {
      context.executeCommand(
          Command.newBuilder()
              .setDropTable(
                  Command.DropTable.newBuilder().setTableId(tableId).setOnlyIfUnloaded(true)));
      return true;
    } catch (YardmasterException e) {
      if (e.getCode() != ErrorCode.CONFLICT) {
        throw e;
      }
      return false;
    }
  }

  private LoadRequest.Builder createRequest(InsertStatementContext statement, Table table) {
    TableDefinition definition = table.definition();
    LoadRequest.Builder request =
        SqlLoads.createRequest(table, context).setPartitionNames(decodePartitionNames(statement));
    if (statement.label != null) {
      request.setLabel(Clauses.decodeNameOrString(statement.label));
    }
    if (statement.columns != null) {
      request
          .setColumns(
              decodeIdentifiers(statement.columns).stream()
                  .map(name -> Tables.getColumn(definition, name))
                  .toList())
          .setPartial(
              definition.getKeyModel() == KeyModel.UNIQUE
                  && context.getVariables().isEnabled(SystemVariables.PARTIAL_UPDATE));
    }
    return request;
  }

  private StatementResult loadQueryResult(LoadRequest request, QueryPlan plan) {
    checkValid(
        plan.columns().size() == request.columns().size(),
        "The query has %d columns, expected %d",
        plan.columns().size(),
        request.columns().size());
    context.checkReadsNoUncommittedRows(plan.root());
    LoadRequest copyRequest =
        request.withSourceTables(ScannedTables.collectIds(plan.root()), context.getImage());
    try (QueryResult result = queries.openResult(context, plan)) {
      return SqlLoads.loadRows(loads, copyRequest, result::nextBatch, context);
    }
  }

  /**
   * Values become text, so that the load converts and checks them exactly as it does CSV fields.
   */
  private Batch evaluateRows(Iterator<InsertRowContext> rows, List<ColumnDefinition> columns) {
    BatchBuilder batch = new BatchBuilder(Collections.nCopies(columns.size(), Types.STRING));
    while (rows.hasNext() && batch.getRetainedBytes() < MAX_VALUES_BATCH_BYTES) {
      InsertRowContext row = rows.next();
      List<SqlExpression> values = row.values;
      if (values.size() != columns.size()) {
        throw createError(
            ErrorCode.INVALID_ARGUMENT,
            "Row %.100s has %d values, expected %d",
            getSourceText(row),
            values.size(),
            columns.size());
      }
      for (int index = 0; index < values.size(); index++) {
        batch.getColumn(index).appendObject(evaluateValue(values.get(index), columns.get(index)));
      }
      batch.finishRows(1);
    }
    return batch.build();
  }

  private @Nullable String evaluateValue(@Nullable SqlExpression value, ColumnDefinition column) {
    DataType type = column.getColumn().getType();
    if (value instanceof SqlExpression.Constant literal
        && (literal.value() == null || literal.value() instanceof String)) {
      return (String) literal.value();
    }
    Expr.Constant constant =
        value == null
            ? new Expr.Constant(
                type,
                RowConverter.getDefault(
                    column, context.getStartTime(), context.getVariables().getTimeZone()))
            : queries.evaluateConstant(context, SqlLoads.adaptToColumn(value, column, context));
    Object computed = constant.value();
    if (computed == null || computed instanceof String) {
      return (String) computed;
    }
    Object converted =
        ColumnValues.convertValue(
            computed, constant.type(), column, context.getVariables().getTimeZone());
    // The load rejects a value that does not fit, and names its row.
    return converted == null
        ? TextCodec.format(computed, constant.type())
        : TextCodec.format(converted, type);
  }
}
