package io.yardmaster.planner;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.planner.binder.StatementArguments;
import io.yardmaster.planner.binder.StatementBinder;
import io.yardmaster.planner.binder.StatementBinder.BoundExpression;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.planner.expression.ConstantFolder;
import io.yardmaster.planner.expression.FieldCoercions;
import io.yardmaster.planner.expression.FunctionResolver;
import io.yardmaster.planner.optimizer.Optimizer;
import io.yardmaster.planner.plan.QueryPlan;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.DeepRecursion;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.tree.Query;
import io.yardmaster.sql.tree.SqlExpression;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Turns queries into logical plans, and scalar expressions into the engine's. Thread-safe.
 *
 * <p>{@code parameters} are the values of the {@code ?} markers in the engine's representation. An
 * invalid statement causes a {@link YardmasterException}.
 */
public final class QueryPlanner {
  /** Longer statements, such as those with generated IN lists, rarely repeat. */
  private static final int MAX_CACHED_TEXT_LENGTH = 32_768;

  private final SqlTextParser parser;
  private final PlanCache cache;
  private final boolean isCacheEnabled;
  private final Counter cacheHits;
  private final Counter cacheMisses;
  private final Map<PlanCache.TextKey, CompletableFuture<Optional<PlanCache.Entry>>> runningMisses =
      new ConcurrentHashMap<>();

  public QueryPlanner(SqlTextParser parser, long cacheBytes, MeterRegistry metrics) {
    this.parser = parser;
    this.cache = new PlanCache(cacheBytes);
    this.isCacheEnabled = cacheBytes > 0;
    this.cacheHits = metrics.counter("yardmaster.planner.cache_hits");
    this.cacheMisses = metrics.counter("yardmaster.planner.cache_misses");
  }

  /**
   * Plans {@code text}. A query that differs from an earlier one only in the values of its filters
   * is neither parsed nor optimized again.
   */
  public QueryPlan planQuery(
      SqlText text, List<? extends @Nullable Object> parameters, PlanningContext context) {
    return isCacheEnabled && text.sql().length() <= MAX_CACHED_TEXT_LENGTH
        ? translateErrors(() -> planWithCache(text, parameters, context))
        : planQuery(parser.parseQuery(text), parameters, context);
  }

  /** Plans a query that is part of another statement, without the cache. */
  public QueryPlan planQuery(
      Query query, List<? extends @Nullable Object> parameters, PlanningContext context) {
    return planQuery(query, List.of(), parameters, context);
  }

  /** Plans a query whose result is stored in columns of {@code storedTypes}. */
  public QueryPlan planQuery(
      Query query,
      List<DataType> storedTypes,
      List<? extends @Nullable Object> parameters,
      PlanningContext context) {
    return translateErrors(
        () ->
            createTemplate(query, storedTypes, StatementArguments.withoutSlots(parameters), context)
                .instantiate(context.getTimeZone()));
  }

  /** Returns the {@code column_pairs} of a view of {@code query} with {@code columnNames}. */
  public List<String> listColumnPairs(
      Query query, List<String> columnNames, PlanningContext context) {
    StatementBinder binder =
        new StatementBinder(
            parser, context, StatementArguments.withoutSlots(Collections.emptyList()));
    return translateErrors(() -> binder.listColumnPairs(query, columnNames));
  }

  /** Returns {@code expression} over a row of {@code columns}, with its constants folded. */
  public Expr compileExpression(
      SqlExpression expression,
      List<NamedColumn> columns,
      List<? extends @Nullable Object> parameters,
      PlanningContext context) {
    return bindExpression(expression, List.of(), columns, parameters, context);
  }

  /**
   * Like {@link #compileExpression}, with the {@link FieldCoercions} of a load.
   *
   * @param targetType of the column that stores the result; null for a placeholder
   */
  public BoundExpression compileLoadExpression(
      SqlExpression expression,
      List<NamedColumn> fields,
      @Nullable DataType targetType,
      PlanningContext context) {
    StatementBinder binder =
        new StatementBinder(
            parser,
            context,
            StatementArguments.withoutSlots(Collections.emptyList()),
            slots -> FunctionResolver.createForLoad(slots, targetType));
    BoundExpression bound =
        translateErrors(() -> binder.bindExpression(expression, List.of(), fields));
    return new BoundExpression(
        FieldCoercions.trimFractionZeros(bound.expression()), bound.sqlType());
  }

  /** Like {@link #compileExpression}, with a BOOLEAN result. Names may have {@code qualifier}. */
  public Expr compilePredicate(
      SqlExpression predicate,
      List<String> qualifier,
      List<NamedColumn> columns,
      List<? extends @Nullable Object> parameters,
      PlanningContext context) {
    SqlExpression condition = new SqlExpression.Cast(predicate, "boolean", List.of());
    return bindExpression(condition, qualifier, columns, parameters, context);
  }

  /** Returns the value of an expression without columns and subqueries. */
  public Constant evaluateConstant(
      SqlExpression expression,
      List<? extends @Nullable Object> parameters,
      PlanningContext context) {
    Expr folded = compileExpression(expression, List.of(), parameters, context);
    return translateErrors(() -> ConstantFolder.requireConstant(folded));
  }

  private Expr bindExpression(
      SqlExpression expression,
      List<String> qualifier,
      List<NamedColumn> columns,
      List<? extends @Nullable Object> parameters,
      PlanningContext context) {
    StatementBinder binder =
        new StatementBinder(parser, context, StatementArguments.withoutSlots(parameters));
    return translateErrors(
        () -> binder.bindExpression(expression, qualifier, columns).expression());
  }

  private QueryPlan planWithCache(
      SqlText text, List<? extends @Nullable Object> parameters, PlanningContext context) {
    SqlText.Normalized normalized = text.normalize();
    StatementArguments arguments = StatementArguments.of(normalized, parameters);
    if (arguments.hasLongDecimal(normalized)) {
      return planQuery(parser.parseQuery(text), parameters, context);
    }
    var key = new PlanCache.TextKey(context.getCurrentDatabase(), normalized.segments());
    QueryPlan plan = tryReuseTemplate(cache.findTemplate(key, arguments), arguments, context);
    if (plan != null) {
      return plan;
    }
    // Concurrent misses of one text wait once for the first, whose template they can usually use.
    CompletableFuture<Optional<PlanCache.Entry>> ownMiss = new CompletableFuture<>();
    CompletableFuture<Optional<PlanCache.Entry>> firstMiss =
        runningMisses.putIfAbsent(key, ownMiss);
    try {
      PlanTemplate shared =
          firstMiss == null
              ? cache.findTemplate(key, arguments)
              : awaitTemplate(firstMiss, arguments);
      plan = tryReuseTemplate(shared, arguments, context);
      if (plan != null) {
        return plan;
      }
      cacheMisses.increment();
      PlanTemplate template =
          createTemplate(parser.parseQuery(text), List.of(), arguments, context);
      if (template.isReusable()) {
        ownMiss.complete(Optional.of(cache.putTemplate(key, arguments, template)));
      }
      return template.instantiate(context.getTimeZone());
    } finally {
      runningMisses.remove(key, ownMiss);
      ownMiss.complete(Optional.empty());
    }
  }

  private static @Nullable PlanTemplate awaitTemplate(
      CompletableFuture<Optional<PlanCache.Entry>> miss, StatementArguments arguments) {
    return RequestControl.findCurrent()
        .map(control -> control.awaitResult(miss))
        .orElseGet(miss::join)
        .filter(entry -> entry.matchesArguments(arguments))
        .map(PlanCache.Entry::template)
        .orElse(null);
  }

  private @Nullable QueryPlan tryReuseTemplate(
      @Nullable PlanTemplate cached, StatementArguments arguments, PlanningContext context) {
    QueryPlan plan = cached == null ? null : cached.tryInstantiate(arguments.values(), context);
    if (plan != null) {
      cacheHits.increment();
    }
    return plan;
  }

  private PlanTemplate createTemplate(
      Query query,
      List<DataType> storedTypes,
      StatementArguments arguments,
      PlanningContext context) {
    StatementBinder binder = new StatementBinder(parser, context, arguments);
    StatementBinder.BoundQuery bound = binder.bindQuery(query, storedTypes);
    if (binder.needsViewBarriers(bound)) {
      bound =
          new StatementBinder(parser, context, arguments)
              .bindQueryWithViewBarriers(query, storedTypes);
    }
    return new PlanTemplate(
        Optimizer.optimizeQuery(bound.root(), bound.algebra()),
        bound.columns(),
        bound.slots(),
        bound.dependencies());
  }

  private static <T> T translateErrors(Supplier<T> action) {
    try {
      return DeepRecursion.runPass(action);
    } catch (EngineException e) {
      throw EngineErrors.translateFailure(e);
    }
  }
}
