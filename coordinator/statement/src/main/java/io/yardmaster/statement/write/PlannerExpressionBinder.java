package io.yardmaster.statement.write;

import static io.yardmaster.sql.Syntax.createUnsupportedError;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.type.Types;
import io.yardmaster.ingest.stream.ExpressionBinder;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.QueryPlanner;
import io.yardmaster.planner.binder.StatementBinder.BoundExpression;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.planner.expression.FieldCoercions;
import io.yardmaster.planner.expression.FieldType;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.plan.PlanCost;
import io.yardmaster.sql.SqlLimits;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.tree.SqlExpression;
import io.yardmaster.sql.tree.SqlExpression.Call;
import java.time.Instant;
import java.time.ZoneId;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Binds the {@code columns}, {@code where} and {@code delete} headers of a Stream Load. */
public final class PlannerExpressionBinder implements ExpressionBinder {
  /**
   * The parts of an expression are bound one by one for {@link StrictChecks}. This bounds the sum.
   */
  private static final int MAX_NODE_COUNT = 1_000_000;

  private final SqlTextParser parser;
  private final QueryPlanner planner;

  public PlannerExpressionBinder(SqlTextParser parser, QueryPlanner planner) {
    this.parser = parser;
    this.planner = planner;
  }

  @Override
  public ExpressionCompiler getCompiler() {
    return InterruptibleFunctions.COMPILER;
  }

  @Override
  public Binding bindExpression(
      String sql,
      List<Field> fields,
      @Nullable DataType targetType,
      ZoneId timeZone,
      boolean strict) {
    List<NamedColumn> columns =
        fields.stream().map(field -> new NamedColumn(field.name(), getSqlType(field))).toList();
    LoadContext context = new LoadContext(timeZone, Instant.now());
    AtomicLong nodeCount = new AtomicLong();
    Function<SqlExpression, BoundExpression> compiler =
        part -> {
          BoundExpression bound = planner.compileLoadExpression(part, columns, targetType, context);
          bound.expression().forEachNode(_ -> nodeCount.incrementAndGet());
          SqlLimits.checkLimit("the total size of its parts", nodeCount.get(), MAX_NODE_COUNT);
          return bound;
        };
    SqlExpression value = parser.parseExpression(SqlText.tokenize(sql));
    DataType sqlType = compiler.apply(value).sqlType();
    SqlExpression stored = targetType == null ? value : adaptToColumn(value, sqlType, targetType);
    Expr expression =
        strict
            ? StrictChecks.compileWithChecks(stored, compiler.andThen(BoundExpression::expression))
            : compiler.apply(stored).expression();
    PlanCost.estimate(expression, columns.size()).checkLimits(PlanCost.MAX_MEMORY_BYTES);
    return new Binding(expression, sqlType);
  }

  private static DataType getSqlType(Field field) {
    if (!Types.isString(field.type())) {
      return field.type();
    }
    return field.columnType() == null && field.sqlType() != null
        ? field.sqlType()
        : FieldType.forColumn(field.columnType());
  }

  private static SqlExpression adaptToColumn(
      SqlExpression value, DataType valueType, DataType columnType) {
    if (Types.isString(columnType)) {
      return new SqlExpression.Cast(value, "char", List.of());
    }
    SqlExpression result = skipEmptyAlternatives(value);
    return columnType.equals(Types.DATE) && Types.isString(valueType)
        ? new SqlExpression.Cast(result, "date", List.of())
        : StoredQuotients.roundForColumn(result, columnType);
  }

  /** The column would store an empty argument of COALESCE as NULL. */
  private static SqlExpression skipEmptyAlternatives(SqlExpression value) {
    return value instanceof Call call && StrictChecks.COALESCING_FUNCTIONS.contains(call.name())
        ? new Call(
            call.name(),
            call.arguments().stream()
                .<SqlExpression>map(argument -> new Call(FieldCoercions.EMPTY_TO_NULL, argument))
                .toList())
        : value;
  }

  /** A load has a time, but no session and no right to read tables. */
  private record LoadContext(ZoneId timeZone, Instant startTime) implements PlanningContext {
    @Override
    public MetadataImage getImage() {
      return MetadataImage.EMPTY;
    }

    @Override
    public @Nullable String getCurrentDatabase() {
      return null;
    }

    @Override
    public ZoneId getTimeZone() {
      return timeZone;
    }

    @Override
    public Instant getStartTime() {
      return startTime;
    }

    @Override
    public String getUser() {
      throw createUnsupportedError("USER() in a load");
    }

    @Override
    public long getConnectionId() {
      throw createUnsupportedError("CONNECTION_ID() in a load");
    }

    @Override
    public Object getVariable(SqlExpression.Variable variable) {
      throw createUnsupportedError("Variable '%s' in a load".formatted(variable.name()));
    }

    @Override
    public CatalogRelation resolveRelation(String database, String name, boolean insideView) {
      throw createUnsupportedError("A subquery in a load");
    }
  }
}
