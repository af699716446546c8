package io.yardmaster.query.execution;

import io.yardmaster.planner.plan.LogicalPlan;

/** Ends an attempt whose plan wrongly assumed that an operator has few rows. */
final class LargeInputException extends RuntimeException {
  private static final long serialVersionUID = 1;

  private final transient LogicalPlan operator;

  LargeInputException(LogicalPlan operator) {
    super(null, null, false, false);
    this.operator = operator;
  }

  LogicalPlan getOperator() {
    return operator;
  }
}
