package io.yardmaster.query.pruning;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.query.pruning.Condition.Comparison;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A predicate, compiled to be tested against the bounds of partition columns. */
interface BoundsMatcher {
  BoundsMatcher UNKNOWN = _ -> Match.UNKNOWN;

  Match matchBounds(List<ColumnBounds> bounds);

  /** Tests a partition whose rows are each within one of {@code alternatives}. */
  default Match matchAlternatives(List<List<ColumnBounds>> alternatives) {
    Match match = matchBounds(alternatives.getFirst());
    for (int index = 1; index < alternatives.size(); index++) {
      if (matchBounds(alternatives.get(index)) != match) {
        return Match.UNKNOWN;
      }
    }
    return match;
  }

  /**
   * Compiles {@code predicate}.
   *
   * @param partitionColumns the index in the predicate's input of each partition column, or -1
   */
  static BoundsMatcher compile(Expr predicate, List<Integer> partitionColumns) {
    return switch (predicate) {
      case Constant constant ->
          _ -> Objects.equals(constant.value(), true) ? Match.ALL : Match.NONE;
      case ColumnReference _ -> UNKNOWN;
      case Call call ->
          switch (call.function()) {
            case "and" -> matchAll(compileArguments(call, partitionColumns));
            case "or" -> matchAny(compileArguments(call, partitionColumns));
            case "in" -> compileInList(call.arguments(), partitionColumns);
            case "is_null" -> compileNullTest(call, partitionColumns, Match.ALL, Match.NONE);
            case "is_not_null" -> compileNullTest(call, partitionColumns, Match.NONE, Match.ALL);
            default -> compileCondition(Condition.parseCall(call), partitionColumns);
          };
    };
  }

  private static List<BoundsMatcher> compileArguments(Call call, List<Integer> partitionColumns) {
    return call.arguments().stream().map(argument -> compile(argument, partitionColumns)).toList();
  }

  private static BoundsMatcher compileInList(List<Expr> arguments, List<Integer> partitionColumns) {
    if (BoundedOperand.compile(arguments.getFirst(), partitionColumns) == null) {
      return UNKNOWN;
    }
    return matchAny(
        arguments.stream()
            .skip(1)
            .map(value -> Condition.parseOperands(arguments.getFirst(), Comparison.EQUAL, value))
            .map(condition -> compileCondition(condition, partitionColumns))
            .toList());
  }

  private static BoundsMatcher compileNullTest(
      Call call, List<Integer> partitionColumns, Match ifAlwaysNull, Match ifNeverNull) {
    BoundedOperand operand = BoundedOperand.compile(call.arguments().getFirst(), partitionColumns);
    if (operand == null) {
      return UNKNOWN;
    }
    return bounds -> {
      if (operand.getBounds(bounds).isAlwaysNull()) {
        return ifAlwaysNull;
      }
      return operand.getBounds(bounds).mayBeNull() ? Match.UNKNOWN : ifNeverNull;
    };
  }

  private static BoundsMatcher compileCondition(
      @Nullable Condition condition, List<Integer> partitionColumns) {
    if (condition == null) {
      return UNKNOWN;
    }
    BoundedOperand operand = BoundedOperand.compile(condition.operand(), partitionColumns);
    return operand == null
        ? UNKNOWN
        : bounds ->
            matchCondition(operand.getBounds(bounds), condition.comparison(), condition.value());
  }

  private static Match matchCondition(ColumnBounds bounds, Comparison comparison, Object value) {
    boolean less = bounds.mayBeLess(value);
    boolean equal = bounds.mayBeEqual(value);
    boolean greater = bounds.mayBeGreater(value);
    boolean mayAccept =
        (less && comparison.acceptsLess())
            || (equal && comparison.acceptsEqual())
            || (greater && comparison.acceptsGreater());
    if (!mayAccept || bounds.isAlwaysNull()) {
      return Match.NONE;
    }
    boolean mayReject =
        (less && !comparison.acceptsLess())
            || (equal && !comparison.acceptsEqual())
            || (greater && !comparison.acceptsGreater());
    return mayReject || bounds.mayBeNull() ? Match.UNKNOWN : Match.ALL;
  }

  private static BoundsMatcher matchAll(List<BoundsMatcher> operands) {
    return bounds -> {
      Match match = Match.ALL;
      for (BoundsMatcher operand : operands) {
        match = match.and(operand.matchBounds(bounds));
      }
      return match;
    };
  }

  private static BoundsMatcher matchAny(List<BoundsMatcher> operands) {
    return bounds -> {
      Match match = Match.NONE;
      for (BoundsMatcher operand : operands) {
        match = match.or(operand.matchBounds(bounds));
      }
      return match;
    };
  }
}
