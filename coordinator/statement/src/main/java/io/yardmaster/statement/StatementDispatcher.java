package io.yardmaster.statement;

import static io.yardmaster.sql.Syntax.createUnsupportedError;
import static io.yardmaster.sql.Syntax.getSourceText;

import io.yardmaster.admission.ResourceGroup;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.ingest.ExplicitTransaction;
import io.yardmaster.ingest.LoadService;
import io.yardmaster.planner.plan.QueryPlan;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.routineload.RoutineLoadService;
import io.yardmaster.sql.InsertRows;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.grammar.SqlParser;
import io.yardmaster.sql.grammar.SqlParser.AccountStatementContext;
import io.yardmaster.sql.grammar.SqlParser.AlterTableStatementContext;
import io.yardmaster.sql.grammar.SqlParser.CatalogStatementContext;
import io.yardmaster.sql.grammar.SqlParser.ClusterStatementContext;
import io.yardmaster.sql.grammar.SqlParser.CreateTableStatementContext;
import io.yardmaster.sql.grammar.SqlParser.CreateViewStatementContext;
import io.yardmaster.sql.grammar.SqlParser.DeleteStatementContext;
import io.yardmaster.sql.grammar.SqlParser.DropRoleContext;
import io.yardmaster.sql.grammar.SqlParser.DropUserContext;
import io.yardmaster.sql.grammar.SqlParser.InsertStatementContext;
import io.yardmaster.sql.grammar.SqlParser.JobStatementContext;
import io.yardmaster.sql.grammar.SqlParser.StandaloneStatementContext;
import io.yardmaster.sql.grammar.SqlParser.UpdateStatementContext;
import io.yardmaster.sql.grammar.SqlParser.WriteStatementContext;
import io.yardmaster.statement.command.AccountStatements;
import io.yardmaster.statement.command.AlterTableStatement;
import io.yardmaster.statement.command.CatalogStatements;
import io.yardmaster.statement.command.ClusterStatements;
import io.yardmaster.statement.command.CreateViewStatement;
import io.yardmaster.statement.command.JobStatements;
import io.yardmaster.statement.command.SettingStatements;
import io.yardmaster.statement.diagnostics.Incidents;
import io.yardmaster.statement.index.IndexStatements;
import io.yardmaster.statement.read.QueryRunner;
import io.yardmaster.statement.read.ReadStatements;
import io.yardmaster.statement.rewrite.RewriteStatements;
import io.yardmaster.statement.routineload.RoutineLoadStatements;
import io.yardmaster.statement.security.CredentialCodec;
import io.yardmaster.statement.session.ResultSink;
import io.yardmaster.statement.session.SessionRegistry;
import io.yardmaster.statement.session.SessionStatements;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementResult;
import io.yardmaster.statement.write.InsertStatements;
import io.yardmaster.statement.write.PredicateBudget;
import io.yardmaster.statement.write.TransactionStatements;
import io.yardmaster.statement.write.UpdateStatements;
import java.util.List;
import java.util.Optional;

/** Parses a statement and hands it to the class that executes it. Thread-safe. */
final class StatementDispatcher {
  /** Definitions go into the journal, and stay in the memory of every coordinator. */
  private static final int MAX_DEFINITION_LENGTH = 1 << 20;

  private final SqlTextParser parser;
  private final CredentialCodec credentialCodec;
  private final QueryRunner queries;
  private final LoadService loads;
  private final RoutineLoadService routineLoads;
  private final PredicateBudget predicateBudget;
  private final SessionStatements sessionStatements;
  private final ReadStatements readStatements;

  StatementDispatcher(
      SqlTextParser parser,
      SessionRegistry sessions,
      CredentialCodec credentialCodec,
      QueryRunner queries,
      LoadService loads,
      PredicateBudget predicateBudget,
      Incidents incidents,
      RoutineLoadService routineLoads) {
    this.routineLoads = routineLoads;
    this.parser = parser;
    this.credentialCodec = credentialCodec;
    this.queries = queries;
    this.loads = loads;
    this.predicateBudget = predicateBudget;
    this.sessionStatements = new SessionStatements(sessions, parser, queries::evaluateConstant);
    this.readStatements = new ReadStatements(queries, sessions, incidents, routineLoads);
  }

  StatementResult executeStatement(StatementContext context, ResultSink sink) {
    try {
      return dispatchStatement(context, sink);
    } catch (YardmasterException e) {
      if (e.getCode() == ErrorCode.DATABASE_NOT_FOUND) {
        context.getImageWithoutBarrier().requireNoPendingAdoption();
      }
      throw e;
    }
  }

  private StatementResult dispatchStatement(StatementContext context, ResultSink sink) {
    if (context.getText().parameterCount() != context.getParameters().size()) {
      throw new YardmasterException(
          ErrorCode.SYNTAX_ERROR, "The parameter marker ? is valid only in a prepared statement");
    }
    context.getIdentity().checkAccountExists(context.getImageWithoutBarrier());
    sessionStatements.applyVariableHints(context);
    // A query drops its trees once it is planned; other statements keep them while they run.
    if (context.getText().isQuery()) {
      QueryPlan plan = planQuery(context);
      context.checkReadsNoUncommittedRows(plan.root());
      return queries.sendResult(context, plan, sink);
    }
    return context
        .getParseTreeMemory()
        .runReserved(
            ResourceGroup.RETAINED_PARSE_TREES,
            context.getText(),
            () -> parseAndExecute(context, sink));
  }

  private QueryPlan planQuery(StatementContext context) {
    return context
        .getParseTreeMemory()
        .runReserved(
            ResourceGroup.PARSE_TREES, context.getText(), () -> queries.planStatement(context));
  }

  private StatementResult parseAndExecute(StatementContext context, ResultSink sink) {
    StandaloneStatementContext statement = InsertRows.parseStatement(parser, context.getText());
    if (statement.unsupportedStatement() != null) {
      throw createUnsupportedError(getSourceText(statement.unsupportedStatement()));
    }
    if (statement.readStatement() != null) {
      context.beginRead();
      return readStatements.executeStatement(statement.readStatement(), context, sink);
    }
    if (statement.sessionStatement() instanceof SqlParser.EndTransactionContext end
        && end.rollback == null) {
      Optional<ExplicitTransaction> transaction = context.getSession().findWritingTransaction();
      if (transaction.isPresent()) {
        return TransactionStatements.commitTransaction(transaction.get(), context);
      }
    }
    if (statement.sessionStatement() != null) {
      sessionStatements.executeStatement(statement.sessionStatement(), context);
      return StatementResult.EMPTY;
    }
    context.beginWrite();
    TransactionStatements.checkWrite(statement.writeStatement(), context.getSession());
    if (!isClusterSetup(statement.writeStatement())) {
      context.getImageWithoutBarrier().requireNoPendingAdoption();
    }
    return executeWrite(statement.writeStatement(), context);
  }

  /**
   * Any other write could succeed, with IF EXISTS, without the effect that an adoption then undoes.
   */
  private static boolean isClusterSetup(WriteStatementContext statement) {
    return switch (statement.getChild(0)) {
      case DropUserContext _, DropRoleContext _ -> false;
      case AccountStatementContext _, ClusterStatementContext _ -> true;
      default -> false;
    };
  }

  /** Checks a statement without running it. Only the columns of a query are known in advance. */
  List<ResultColumn> describeStatement(StatementContext context) {
    if (!context.getText().isQuery()) {
      context
          .getParseTreeMemory()
          .runReserved(
              ResourceGroup.PARSE_TREES,
              context.getText(),
              () -> InsertRows.parseStatement(parser, context.getText()));
      return List.of();
    }
    try {
      return planQuery(context).columns();
    } catch (YardmasterException e) {
      // NULL stands in for each parameter, which LIMIT and some functions refuse.
      boolean mayDependOnParameters =
          switch (e.getCode()) {
            case INVALID_ARGUMENT, TYPE_MISMATCH, NOT_SUPPORTED, INVALID_GROUPING ->
                !context.getParameters().isEmpty();
            default -> false;
          };
      if (mayDependOnParameters) {
        return List.of();
      }
      throw e;
    }
  }

  private StatementResult executeWrite(WriteStatementContext statement, StatementContext context) {
    return switch (statement.getChild(0)) {
      case InsertStatementContext insert ->
          new InsertStatements(context, queries, loads).insertRows(insert);
      case CreateTableStatementContext create when create.query() != null ->
          new InsertStatements(context, queries, loads)
              .createTableAsSelect(create, new IndexStatements(context, parser));
      case UpdateStatementContext update ->
          new UpdateStatements(context, queries, loads).updateRows(update);
      case DeleteStatementContext delete ->
          new UpdateStatements(context, queries, loads).deleteRows(delete, predicateBudget);
      default -> {
        executeCommand(statement, context);
        yield StatementResult.EMPTY;
      }
    };
  }

  private void executeCommand(WriteStatementContext statement, StatementContext context) {
    SqlLimits.checkLimit(
        "the length of a definition", context.getText().sql().length(), MAX_DEFINITION_LENGTH);
    switch (statement.getChild(0)) {
      case CatalogStatementContext catalog ->
          new CatalogStatements(context, parser).executeStatement(catalog);
      case CreateTableStatementContext create ->
          new CatalogStatements(context, parser)
              .createTable(create, new IndexStatements(context, parser));
      case CreateViewStatementContext create ->
          new CreateViewStatement(context, queries, parser).createView(create);
      case AlterTableStatementContext alter ->
          new AlterTableStatement(alter, context, parser).applyChanges();
      case AccountStatementContext account ->
          AccountStatements.executeStatement(account, context, credentialCodec);
      case SqlParser.IndexStatementContext index ->
          new IndexStatements(context, parser).executeStatement(index);
      case SqlParser.CancelAlterStatementContext cancel ->
          new RewriteStatements(context).cancelRewrite(cancel);
      case SqlParser.RoutineLoadStatementContext load ->
          new RoutineLoadStatements(context, routineLoads.getEditor()).executeStatement(load);
      case SqlParser.SettingStatementContext setting ->
          SettingStatements.executeStatement(setting, context);
      case JobStatementContext job -> JobStatements.executeStatement(job, context);
      default -> new ClusterStatements(context).executeStatement(statement.clusterStatement());
    }
  }
}
