package io.yardmaster.statement.write;

import com.google.common.collect.ImmutableMap;
import com.google.common.collect.Iterables;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Values;
import io.yardmaster.metadata.StoredColumns;
import io.yardmaster.metadata.Table;
import io.yardmaster.metadata.proto.ColumnDefinition;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.DeleteCondition.Operator;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.statement.support.Errors;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** Converts a WHERE clause to the restricted form that nodes can store (W5). */
final class DeletePredicates {
  private static final ImmutableMap<String, Operator> OPERATORS =
      ImmutableMap.of(
          "equal",
          Operator.EQUAL,
          "not_equal",
          Operator.NOT_EQUAL,
          "less",
          Operator.LESS,
          "less_or_equal",
          Operator.LESS_OR_EQUAL,
          "greater",
          Operator.GREATER,
          "greater_or_equal",
          Operator.GREATER_OR_EQUAL,
          "in",
          Operator.IN,
          "is_null",
          Operator.IS_NULL,
          "is_not_null",
          Operator.IS_NOT_NULL);
  private static final ImmutableMap<String, Operator> NEGATED_OPERATORS =
      ImmutableMap.of(
          "equal", Operator.NOT_EQUAL, "in", Operator.NOT_IN, "is_null", Operator.IS_NOT_NULL);

  private DeletePredicates() {}

  /** {@code predicate} refers to {@code columns} by index. */
  static Optional<DeletePredicate> convertPredicate(
      Expr predicate, List<ColumnDefinition> columns) {
    List<Expr> conjuncts = predicate.getConjuncts();
    List<DeleteCondition> conditions =
        conjuncts.stream()
            .flatMap(conjunct -> convertCondition(conjunct, columns).stream())
            .toList();
    return conditions.size() == conjuncts.size()
        ? Optional.of(DeletePredicate.newBuilder().addAllConditions(conditions).build())
        : Optional.empty();
  }

  /** A transaction has one predicate on a tablet, which cannot test two stored columns (W5). */
  static void checkColumns(DeletePredicate predicate, Table table) {
    for (DeleteCondition condition : predicate.getConditionsList()) {
      if (StoredColumns.isWidened(condition.getColumn())) {
        throw Errors.createError(
            ErrorCode.NOT_SUPPORTED,
            "DELETE on a table with DUPLICATE KEY cannot test column '%s', whose rows have several types since it was widened. Test other columns, or first repeat its MODIFY COLUMN with PROPERTIES ('rewrite' = 'true')",
            table.getColumn(condition.getColumn().getColumnId()).getName());
      }
    }
  }

  private static Optional<DeleteCondition> convertCondition(
      Expr condition, List<ColumnDefinition> columns) {
    return condition instanceof Expr.Call call && call.function().equals("not")
        ? convertCall(call.arguments().getFirst(), NEGATED_OPERATORS, columns)
        : convertCall(condition, OPERATORS, columns);
  }

  private static Optional<DeleteCondition> convertCall(
      Expr expression, Map<String, Operator> operators, List<ColumnDefinition> columns) {
    if (!(expression instanceof Expr.Call call
        && operators.containsKey(call.function())
        && call.arguments().getFirst() instanceof Expr.ColumnReference reference
        && reference.index() < columns.size())) {
      return Optional.empty();
    }
    DeleteCondition.Builder condition =
        DeleteCondition.newBuilder()
            .setColumn(columns.get(reference.index()).getColumn())
            .setOperator(operators.get(call.function()));
    for (Expr argument : Iterables.skip(call.arguments(), 1)) {
      if (!(argument instanceof Expr.Constant constant
          && constant.value() != null
          && constant.type().equals(reference.type()))) {
        return Optional.empty();
      }
      condition.addValues(Values.toLiteral(constant.value(), constant.type()));
    }
    return Optional.of(condition.build());
  }
}
