package io.yardmaster.planner.algebra;

import io.yardmaster.engine.expression.Expr;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Builds the projection below an operator that takes columns and not expressions. */
public final class ColumnList {
  private final List<Expr> expressions = new ArrayList<>();
  private final Map<Expr, Integer> indexes = new HashMap<>();

  /** The list starts with {@code leading}, duplicates included. */
  public ColumnList(List<Expr> leading) {
    for (Expr expression : leading) {
      indexes.putIfAbsent(expression, expressions.size());
      expressions.add(expression);
    }
  }

  /** Returns the index of the column that computes {@code expression}, appending one if needed. */
  public int findOrAdd(Expr expression) {
    int index = indexes.computeIfAbsent(expression, _ -> expressions.size());
    if (index == expressions.size()) {
      expressions.add(expression);
    }
    return index;
  }

  public List<Integer> findOrAddAll(List<Expr> operands) {
    return operands.stream().map(this::findOrAdd).toList();
  }

  public List<Expr> getExpressions() {
    return List.copyOf(expressions);
  }
}
