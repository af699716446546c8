package io.yardmaster.planner.binder;

import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.sql.SqlText;
import io.yardmaster.sql.tree.SqlExpression;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The values in a statement.
 *
 * @param parameters the value of each {@code ?}
 * @param tokenIndexes the literals and parameters that may become slots, in ascending order
 * @param values the value of each of those tokens
 * @param spellings the text of each of those tokens
 */
public record StatementArguments(
    List<? extends @Nullable Object> parameters,
    int[] tokenIndexes,
    List<Constant> values,
    List<String> spellings) {

  /** Returns the arguments of a statement whose plan is not cached. */
  public static StatementArguments withoutSlots(List<? extends @Nullable Object> parameters) {
    return new StatementArguments(parameters, new int[0], List.of(), List.of());
  }

  public static StatementArguments of(
      SqlText.Normalized text, List<? extends @Nullable Object> parameters) {
    int[] tokenIndexes = new int[text.arguments().size()];
    List<Constant> values = new ArrayList<>(tokenIndexes.length);
    for (SqlExpression.Argument argument : text.arguments()) {
      tokenIndexes[values.size()] = argument.tokenIndex();
      values.add(readValue(argument, parameters));
    }
    return new StatementArguments(parameters, tokenIndexes, values, text.spellings());
  }

  /**
   * Returns the number in {@code expression}, if it is a literal or parameter that no DECIMAL
   * holds.
   */
  @Nullable BigDecimal findLongDecimal(SqlExpression expression) {
    Object value =
        switch (expression) {
          case SqlExpression.Constant constant -> constant.value();
          case SqlExpression.Parameter(int index, _) when index < parameters.size() ->
              parameters.get(index);
          case SqlExpression.Call call
              when call.name().equals("negative") && call.arguments().size() == 1 -> {
            BigDecimal number = findLongDecimal(call.arguments().getFirst());
            yield number == null ? null : number.negate();
          }
          default -> null;
        };
    return value instanceof BigDecimal number && !Types.isDecimal(createConstant(number).type())
        ? number
        : null;
  }

  /** A plan for such a number is not cached, because its slot would look like a DOUBLE's. */
  public boolean hasLongDecimal(SqlText.Normalized text) {
    return text.arguments().stream().anyMatch(argument -> findLongDecimal(argument) != null);
  }

  Constant getValue(SqlExpression.Argument argument) {
    return readValue(argument, parameters);
  }

  /** Returns the index of {@code argument} in {@link #values}, or a negative number. */
  int findIndex(SqlExpression.Argument argument) {
    return Arrays.binarySearch(tokenIndexes, argument.tokenIndex());
  }

  private static Constant readValue(
      SqlExpression.Argument argument, List<? extends @Nullable Object> parameters) {
    return switch (argument) {
      case SqlExpression.Constant constant -> createConstant(constant.value());
      case SqlExpression.Parameter(int index, _) when index < parameters.size() ->
          createConstant(parameters.get(index));
      case SqlExpression.Parameter(int index, _) ->
          throw new YardmasterException(
              ErrorCode.SYNTAX_ERROR,
              "Parameter %d has no value; '?' needs a prepared statement".formatted(index + 1));
    };
  }
}
