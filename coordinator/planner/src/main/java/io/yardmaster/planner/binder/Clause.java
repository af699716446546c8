package io.yardmaster.planner.binder;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;

/** The position of an expression, which decides what it may contain. */
enum Clause {
  SELECT("field list"),
  FROM("from clause"),
  ON("on clause"),
  WHERE("where clause"),
  GROUP_BY("group statement"),
  HAVING("having clause"),
  QUALIFY("qualify clause"),
  ORDER_BY("order clause"),
  /** The arguments of an aggregate or window function, and its OVER clause. */
  ARGUMENT("field list");

  private final String mysqlName;

  Clause(String mysqlName) {
    this.mysqlName = mysqlName;
  }

  boolean allowsWindowFunctions() {
    return this == SELECT || this == QUALIFY || this == ORDER_BY;
  }

  /**
   * Returns whether literals here may be slots. Elsewhere their values name result columns, or
   * decide whether an expression is a group key.
   */
  boolean allowsSlots() {
    return this == WHERE || this == ON;
  }

  YardmasterException createUnknownColumnError(String name) {
    return new YardmasterException(
        ErrorCode.COLUMN_NOT_FOUND, "Unknown column '%s' in '%s'".formatted(name, mysqlName));
  }

  YardmasterException createMisplacedFunctionError(String function) {
    return new YardmasterException(
        ErrorCode.INVALID_GROUPING, "Invalid use of %s in '%s'".formatted(function, mysqlName));
  }
}
