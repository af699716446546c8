package io.yardmaster.sql.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A scalar expression. Operators and special syntax are reduced to {@link Call}s where possible.
 */
public sealed interface SqlExpression {
  /** A value that differs between statements with the same normalized text. */
  sealed interface Argument extends SqlExpression {
    int tokenIndex();
  }

  /**
   * A constant.
   *
   * @param value null, or a Boolean, Long, BigDecimal, Double or String
   * @param tokenIndex the token that {@code value} was decoded from, or {@link #NO_TOKEN}
   */
  record Constant(@Nullable Object value, int tokenIndex) implements Argument {
    public static final int NO_TOKEN = -1;

    public Constant(@Nullable Object value) {
      this(value, NO_TOKEN);
    }
  }

  /** A {@code ?}. {@code index} counts from 0 in the order of the text. */
  record Parameter(int index, int tokenIndex) implements Argument {}

  /** {@code 0x1F} or {@code X'1F'}, with an even number of {@code digits}. */
  record HexLiteral(String digits) implements SqlExpression {}

  /** {@code [[database.]table.]column}. */
  record ColumnName(List<String> parts) implements SqlExpression {}

  /** {@code @name} or {@code @@[scope.]name}, with {@code name} in lower case. */
  record Variable(VariableScope scope, String name) implements SqlExpression {}

  /** The namespace of a variable. */
  enum VariableScope {
    USER,
    SESSION,
    GLOBAL
  }

  /**
   * A function, aggregate or operator. {@code name} is in lower case; that of an operator is its
   * symbol or keywords. {@code COUNT(*)} has no arguments.
   */
  record Call(String name, List<SqlExpression> arguments, boolean distinct, List<SortItem> orderBy)
      implements SqlExpression {
    public Call(String name, List<SqlExpression> arguments) {
      this(name, arguments, false, List.of());
    }

    public Call(String name, SqlExpression... arguments) {
      this(name, List.of(arguments));
    }
  }

  /** {@code function OVER window}. */
  record WindowCall(Call function, WindowDefinition window) implements SqlExpression {}

  /** {@code CAST(operand AS typeName(typeArguments))}, with {@code typeName} in lower case. */
  record Cast(SqlExpression operand, String typeName, List<Integer> typeArguments)
      implements SqlExpression {}

  /** {@code INTERVAL amount unit}, with {@code unit} in lower case. */
  record Interval(SqlExpression amount, String unit) implements SqlExpression {}

  /** A row constructor of two or more fields. */
  record Row(List<SqlExpression> fields) implements SqlExpression {}

  /** A query of one column and at most one row. */
  record ScalarSubquery(Query query) implements SqlExpression {}

  /** {@code EXISTS (query)}. */
  record Exists(Query query) implements SqlExpression {}

  /**
   * {@code operand operator ANY (query)}. IN is {@code = ANY}, and ALL is the negation of ANY with
   * the opposite operator.
   */
  record AnyComparison(SqlExpression operand, String operator, Query query)
      implements SqlExpression {}
}
