package io.yardmaster.statement.write;

import static io.yardmaster.sql.Syntax.createUnsupportedError;

import com.google.common.collect.Streams;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.function.BuiltInFunctions;
import io.yardmaster.ingest.stream.ExpressionBinder;
import io.yardmaster.metadata.MetadataImage;
import io.yardmaster.planner.QueryPlanner;
import io.yardmaster.planner.context.CatalogRelation;
import io.yardmaster.planner.context.NamedColumn;
import io.yardmaster.planner.context.PlanningContext;
import io.yardmaster.protocol.DataType;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.SqlTextParser;
import io.yardmaster.sql.tree.SqlExpression;
import java.time.Instant;
import java.time.ZoneId;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Binds the {@code columns}, {@code where} and {@code delete} headers of a Stream Load. */
public final class PlannerExpressionBinder implements ExpressionBinder {
  private final SqlTextParser parser;
  private final QueryPlanner planner;

  public PlannerExpressionBinder(SqlTextParser parser, QueryPlanner planner) {
    this.parser = parser;
    this.planner = planner;
  }

  @Override
  public Expr bindExpression(
      String sql, List<String> columnNames, List<DataType> columnTypes, ZoneId timeZone) {
    List<NamedColumn> columns =
        Streams.zip(columnNames.stream(), columnTypes.stream(), NamedColumn::new).toList();
    return planner.compileExpression(
        parser.parseExpression(SqlText.tokenize(sql)),
        columns,
        Collections.emptyList(),
        new LoadContext(timeZone, Instant.now()));
  }

  @Override
  public ExpressionCompiler getCompiler() {
    return BuiltInFunctions.COMPILER;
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
