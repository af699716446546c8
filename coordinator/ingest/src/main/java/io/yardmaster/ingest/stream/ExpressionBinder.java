package io.yardmaster.ingest.stream;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.protocol.DataType;
import java.time.ZoneId;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives Stream Load the SQL expressions of its headers without a dependency on the planner. */
public interface ExpressionBinder {
  /**
   * A value that an expression can name.
   *
   * @param columnType of the column that stores the value; null for a placeholder
   * @param sqlType of the {@link Binding} that computes the value; null for an input field
   */
  record Field(
      String name, DataType type, @Nullable DataType columnType, @Nullable DataType sqlType) {
    public Field(String name, DataType type, @Nullable DataType columnType) {
      this(name, type, columnType, null);
    }
  }

  /** A bound expression. Only the binder interprets {@code sqlType}. */
  record Binding(Expr expression, DataType sqlType) {}

  /**
   * Parses and types {@code sql}. The result's column references are indexes into {@code fields}.
   *
   * @param targetType of the column that stores the result; null for a placeholder
   * @param strict whether a value that cannot be converted is an evaluation error, or gives NULL
   */
  Binding bindExpression(
      String sql,
      List<Field> fields,
      @Nullable DataType targetType,
      ZoneId timeZone,
      boolean strict);

  /** Returns the compiler for the results of {@link #bindExpression}. */
  ExpressionCompiler getCompiler();
}
