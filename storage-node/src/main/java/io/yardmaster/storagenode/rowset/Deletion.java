package io.yardmaster.storagenode.rowset;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.protocol.Column;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.DeleteCondition;
import io.yardmaster.protocol.DeletePredicate;
import io.yardmaster.protocol.Literal;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Function;

/** Removes the rows of earlier parts and rowsets that satisfy {@code predicate} (W5). */
public record Deletion(DeletePredicate predicate) implements RowsetPart {
  /** Returns the predicate over batches in which {@code columnIndexes} locates each column. */
  public Expr toExpression(Function<Column, Integer> columnIndexes) {
    if (predicate.getConditionsCount() == 0) {
      throw EngineException.invalidArgument("delete_predicate has no conditions");
    }
    List<Expr> conjuncts = new ArrayList<>();
    for (DeleteCondition condition : predicate.getConditionsList()) {
      conjuncts.add(convertCondition(condition, columnIndexes.apply(condition.getColumn())));
    }
    return createCall("and", conjuncts);
  }

  @Override
  public long getSizeBytes() {
    return predicate.getSerializedSize();
  }

  private static Expr convertCondition(DeleteCondition condition, int columnIndex) {
    checkValueCount(condition);
    DataType type = condition.getColumn().getType();
    List<Expr> arguments = new ArrayList<>();
    arguments.add(new Expr.ColumnReference(columnIndex, type));
    for (Literal value : condition.getValuesList()) {
      arguments.add(new Expr.Constant(type, Values.fromLiteral(value, type)));
    }
    // Each other operator has the name of the function that implements it.
    return condition.getOperator() == DeleteCondition.Operator.NOT_IN
        ? createCall("not", List.of(createCall("in", arguments)))
        : createCall(condition.getOperator().name().toLowerCase(Locale.ROOT), arguments);
  }

  private static void checkValueCount(DeleteCondition condition) {
    int valueCount = condition.getValuesCount();
    boolean isValid =
        switch (condition.getOperator()) {
          case EQUAL, NOT_EQUAL, LESS, LESS_OR_EQUAL, GREATER, GREATER_OR_EQUAL -> valueCount == 1;
          case IN, NOT_IN -> valueCount >= 1;
          case IS_NULL, IS_NOT_NULL -> valueCount == 0;
          case OPERATOR_UNSPECIFIED, UNRECOGNIZED -> false;
        };
    if (!isValid) {
      throw EngineException.invalidArgument(
          "A delete condition cannot have operator=%s with %d values"
              .formatted(condition.getOperator(), valueCount));
    }
  }

  private static Expr createCall(String function, List<Expr> arguments) {
    return new Expr.Call(function, Types.BOOLEAN, arguments);
  }
}
