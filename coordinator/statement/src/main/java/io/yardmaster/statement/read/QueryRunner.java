package io.yardmaster.statement.read;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.QueryPlanner;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.CatalogRelation.VirtualTable;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.planner.context.RowFilter;
import io.yardmaster.planner.plan.QueryPlan;
import io.yardmaster.planner.plan.ResultColumn;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.QueryExecutor;
import io.yardmaster.query.QueryOptions;
import io.yardmaster.query.QueryResult;
import io.yardmaster.query.operator.RowBatchIterator;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.SyntaxTreeBuilder;
import io.yardmaster.sql.grammar.SqlParser.ExplainStatementContext;
import io.yardmaster.sql.grammar.SqlParser.QueryContext;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.statement.listing.Listing;
import io.yardmaster.statement.listing.VisibleCatalog;
import io.yardmaster.statement.session.ResultSink;
import io.yardmaster.statement.session.StatementContext;
import io.yardmaster.statement.session.StatementResult;
import io.yardmaster.statement.session.SystemVariables;
import io.yardmaster.statement.support.Errors;
import java.lang.ref.WeakReference;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Plans and runs queries on behalf of statements. Thread-safe. */
public final class QueryRunner {
  private final SqlTextParser parser;
  private final QueryPlanner planner;
  private final QueryExecutor executor;

  public QueryRunner(SqlTextParser parser, QueryPlanner planner, QueryExecutor executor) {
    this.parser = parser;
    this.planner = planner;
    this.executor = executor;
  }

  /** Plans the statement's own text, which is a query. A hit in the plan cache skips the parser. */
  public QueryPlan planStatement(StatementContext context) {
    long selectLimit = context.getVariables().getInteger(SystemVariables.SQL_SELECT_LIMIT);
    if (selectLimit != Long.MAX_VALUE) {
      Query query = parser.parseQuery(context.getText());
      if (!query.hasLimit()) {
        return planQuery(
            context,
            new Query(
                query.namedQueries(),
                query.body(),
                query.orderBy(),
                null,
                new SqlExpression.Constant(selectLimit)));
      }
    }
    return planner.planQuery(
        context.getText(), context.getParameters(), createPlanningContext(context, null));
  }

  public QueryPlan planQuery(StatementContext context, Query query) {
    return planWithRelation(context, query, List.of(), null);
  }

  /** Plans a query that is part of the statement. */
  public QueryPlan planQuery(StatementContext context, QueryContext query) {
    return planQuery(context, new SyntaxTreeBuilder(context.getText()).buildQuery(query));
  }

  /** Returns the {@code column_pairs} of a view of {@code query} with {@code columnNames}. */
  public List<String> listColumnPairs(
      StatementContext context, QueryContext query, List<String> columnNames) {
    Query tree = new SyntaxTreeBuilder(context.getText()).buildQuery(query);
    PlanningContext planning = createPlanningContext(context, null);
    return context
        .getParseTreeMemory()
        .runScoped(() -> planner.listColumnPairs(tree, columnNames, planning));
  }

  /** Plans a query whose result is stored in columns of {@code storedTypes}. */
  public QueryPlan planStoredQuery(
      StatementContext context, Query query, List<DataType> storedTypes) {
    return planWithRelation(context, query, storedTypes, null);
  }

  /**
   * Plans {@code SELECT * FROM relation clauses}. The caller has checked access to the relation.
   */
  public QueryPlan planSelectAll(
      StatementContext context, CatalogRelation relation, String clauses) {
    SqlText text =
        SqlText.tokenize("SELECT * FROM " + SessionPlanningContext.ANONYMOUS_NAME + " " + clauses);
    return planWithRelation(context, parser.parseQuery(text), List.of(), relation);
  }

  public Expr.Constant evaluateConstant(StatementContext context, SqlExpression expression) {
    return planner.evaluateConstant(
        expression, context.getParameters(), createPlanningContext(context, null));
  }

  public Expr compilePredicate(
      StatementContext context,
      SqlExpression predicate,
      List<String> qualifier,
      List<NamedColumn> columns) {
    return planner.compilePredicate(
        predicate,
        qualifier,
        columns,
        context.getParameters(),
        createPlanningContext(context, null));
  }

  /** Starts {@code plan} under the statement's snapshot, deadline and cancellation. */
  public QueryResult openResult(StatementContext context, QueryPlan plan) {
    return registerResult(
        context,
        plan,
        executor.execute(plan.root(), context.getImageWithoutBarrier(), createOptions(context)));
  }

  /** Starts the only query of a statement, which may therefore read a later snapshot. */
  private QueryResult openSoleResult(
      StatementContext context, QueryPlan plan, boolean needsProfile) {
    return registerResult(
        context,
        plan,
        executor.executeOnOwner(
            plan.root(), context.getImageWithoutBarrier(), createOptions(context), needsProfile));
  }

  private static QueryOptions createOptions(StatementContext context) {
    return new QueryOptions(
        context.getIdentity().user(),
        context.getRemainingTime(),
        context.getVariables().isEnabled(SystemVariables.ENABLE_RESULT_CACHE),
        context.getVariables().getInteger(SystemVariables.EXEC_MEM_LIMIT));
  }

  private static QueryResult registerResult(
      StatementContext context, QueryPlan plan, QueryResult result) {
    // A statement may run a query for each partition, and must not retain the closed ones.
    WeakReference<QueryResult> reference = new WeakReference<>(result);
    context.runOnCancellation(
        () -> Optional.ofNullable(reference.get()).ifPresent(QueryResult::cancel));
    context.getTrace().setQuery(plan.root(), result);
    return result;
  }

  public StatementResult sendResult(StatementContext context, QueryPlan plan, ResultSink sink) {
    try (QueryResult result = openSoleResult(context, plan, /* needsProfile= */ false)) {
      Batch batch = result.nextBatch(); // First, so that most failures precede the column header.
      sink.acceptColumns(plan.columns());
      long rowCount = 0;
      for (; batch != null; batch = result.nextBatch()) {
        long startNanos = System.nanoTime();
        sink.acceptRows(batch);
        context.getTrace().addSendNanos(System.nanoTime() - startNanos);
        rowCount += batch.getRowCount();
      }
      return new StatementResult(rowCount, "");
    }
  }

  /** Sends all rows of {@code table} without planning. */
  public static StatementResult sendTable(VirtualTable table, ResultSink sink) {
    RowBatchIterator batches =
        new RowBatchIterator(
            table.columns().stream().map(NamedColumn::type).toList(),
            table.source().listRows(RowFilter.ALL_ROWS).iterator());
    var _ = batches.hasNext(); // First, so that most failures precede the column header.
    sink.acceptColumns(
        table.columns().stream()
            .map(column -> new ResultColumn(column.name(), column.type()))
            .toList());
    long rowCount = 0;
    while (batches.hasNext()) {
      rowCount += batches.peek().getRowCount();
      sink.acceptRows(batches.next());
    }
    return new StatementResult(rowCount, "");
  }

  VirtualTable explainQuery(ExplainStatementContext statement, StatementContext context) {
    QueryPlan plan = planQuery(context, statement.query());
    if (context.getTrace().readsHiddenRelation()) {
      throw Errors.createError(
          ErrorCode.ACCESS_DENIED,
          "Access denied for user %s: EXPLAIN needs SELECT_PRIV on the tables that a view reads",
          context.getIdentity());
    }
    List<String> lines =
        statement.analyze == null
            ? executor.explain(plan.root(), context.getImageWithoutBarrier())
            : analyzePlan(context, plan);
    return new Listing<String>().addText("Explain String", line -> line).build(lines::stream);
  }

  VisibleCatalog createCatalog(StatementContext context) {
    return new VisibleCatalog(
        context,
        parser,
        view -> planSelectAll(context, new CatalogRelation.View(view), "").columns());
  }

  private List<String> analyzePlan(StatementContext context, QueryPlan plan) {
    try (QueryResult result = openSoleResult(context, plan, /* needsProfile= */ true)) {
      while (result.nextBatch() != null) {
        // Only the statistics are needed.
      }
      return result.describeExecution();
    }
  }

  private QueryPlan planWithRelation(
      StatementContext context,
      Query query,
      List<DataType> storedTypes,
      @Nullable CatalogRelation anonymousRelation) {
    PlanningContext planning = createPlanningContext(context, anonymousRelation);
    return context
        .getParseTreeMemory()
        .runScoped(() -> planner.planQuery(query, storedTypes, context.getParameters(), planning));
  }

  private PlanningContext createPlanningContext(
      StatementContext context, @Nullable CatalogRelation anonymousRelation) {
    return new SessionPlanningContext(context, createCatalog(context), anonymousRelation);
  }
}
