package io.yardmaster.sql.tree;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a query sorts and limits: a SELECT, a set operation or a query in parentheses. */
public sealed interface QueryBody permits Query, QueryBody.Select, QueryBody.SetOperation {
  /**
   * A SELECT.
   *
   * @param groupingSets empty without GROUP BY, and one set for a plain GROUP BY. ROLLUP and CUBE
   *     are expanded.
   */
  record Select(
      boolean distinct,
      List<SelectItem> items,
      @Nullable TableReference from,
      @Nullable SqlExpression where,
      List<List<SqlExpression>> groupingSets,
      @Nullable SqlExpression having,
      @Nullable SqlExpression qualify)
      implements QueryBody {}

  /** {@code operator} applied to two or more {@code operands} from left to right. */
  record SetOperation(SetOperator operator, boolean all, List<QueryBody> operands)
      implements QueryBody {}

  /** The operator of a {@link SetOperation}. */
  enum SetOperator {
    UNION,
    INTERSECT,
    EXCEPT
  }
}
