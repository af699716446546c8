package io.yardmaster.planner.binder;

import static io.yardmaster.sql.SqlLimits.checkLimit;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import java.util.function.Supplier;
import org.apache.calcite.rel.RelNode;

/**
 * Limits on one statement after views, common table expressions and derived functions are expanded.
 * A short text can expand exponentially, so the limits on its text do not suffice.
 */
final class PlanLimits {
  private static final int MAX_QUERY_DEPTH = 100;
  private static final int MAX_SOURCE_COUNT = 1_000;
  private static final int MAX_JOIN_COUNT = 128;
  private static final int MAX_OPERATOR_COUNT = 5_000;
  private static final int MAX_COLUMN_COUNT = 4_096;
  private static final int MAX_EXPRESSION_SIZE = 1_000_000;

  /** Each call counts with its whole subtree, as in the passes that compare or hash expressions. */
  private static final int MAX_TOTAL_EXPRESSION_SIZE = 10_000_000;

  /** Push-down may copy every predicate to every table. */
  private static final int MAX_PREDICATE_SIZE_TIMES_SOURCES = 10_000_000;

  /** Calcite compares each conjunct of a join condition with each other. */
  private static final int MAX_CONJUNCT_COUNT = 5_000;

  private static final int MAX_NAME_COMPARISON_COUNT = 100_000_000;

  private int queryDepth;
  private int sourceCount;
  private int joinCount;
  private int conjunctCount;
  private long totalExpressionSize;
  private long totalPredicateSize;
  private long nameComparisonCount;

  Relation bindNestedQuery(Supplier<Relation> binder) {
    checkLimit("the depth of queries and views", ++queryDepth, MAX_QUERY_DEPTH);
    Relation relation = binder.get();
    queryDepth--;
    return relation;
  }

  /** Counts a table, or a SELECT without one. */
  void countSource() {
    RequestControl.checkCurrent();
    checkLimit("the number of table references", ++sourceCount, MAX_SOURCE_COUNT);
  }

  void countJoin() {
    checkLimit("the number of joins and subqueries", ++joinCount, MAX_JOIN_COUNT);
  }

  void countExpression(Expr expression) {
    RequestControl.checkCurrent();
    totalExpressionSize += countNodes(expression, 0);
    checkLimit("the total size of expressions", totalExpressionSize, MAX_TOTAL_EXPRESSION_SIZE);
  }

  void countPredicate(Expr predicate) {
    conjunctCount += predicate.getConjuncts().size();
    checkLimit("the number of conditions joined by AND", conjunctCount, MAX_CONJUNCT_COUNT);
    totalPredicateSize += countNodes(predicate, 0);
    checkLimit(
        "the size of predicates times the number of tables",
        totalPredicateSize * sourceCount,
        MAX_PREDICATE_SIZE_TIMES_SOURCES);
  }

  void countNameLookup(int candidateCount) {
    RequestControl.checkCurrent();
    nameComparisonCount += candidateCount;
    checkLimit(
        "the number of names times the number of columns",
        nameComparisonCount,
        MAX_NAME_COMPARISON_COUNT);
  }

  static void checkColumnCount(int columnCount) {
    checkLimit("the number of columns", columnCount, MAX_COLUMN_COUNT);
  }

  static void checkOperatorCount(RelNode root) {
    countOperators(root, 0);
  }

  private static int countNodes(Expr expression, int precedingCount) {
    int count = precedingCount + 1;
    checkLimit("the size of an expression", count, MAX_EXPRESSION_SIZE);
    if (expression instanceof Expr.Call call) {
      for (Expr argument : call.arguments()) {
        count = countNodes(argument, count);
      }
    }
    return count;
  }

  private static int countOperators(RelNode node, int precedingCount) {
    int count = precedingCount + 1;
    checkLimit("the number of operators", count, MAX_OPERATOR_COUNT);
    for (RelNode input : node.getInputs()) {
      count = countOperators(input, count);
    }
    return count;
  }
}
