package io.yardmaster.ingest.stream;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.protocol.DataType;
import java.time.ZoneId;
import java.util.List;

/** Gives Stream Load the SQL expressions of its headers without a dependency on the planner. */
public interface ExpressionBinder {
  /** Parses and types {@code sql}. The result's column references are indexes into the lists. */
  Expr bindExpression(
      String sql, List<String> columnNames, List<DataType> columnTypes, ZoneId timeZone);

  /** Returns a compiler that knows every function of a bound expression. */
  ExpressionCompiler getCompiler();
}
