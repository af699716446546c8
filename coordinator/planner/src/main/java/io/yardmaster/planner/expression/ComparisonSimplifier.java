package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createCall;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.ColumnReference;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.protocol.DataType;
import java.time.LocalDate;
import java.time.LocalTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites a comparison with constants to the form {@code column operator constant}, the only one
 * that partition pruning and key seeks recognize. The rewrites depend on the constants' values, so
 * they run after folding.
 */
final class ComparisonSimplifier {
  private static final Map<String, String> MIRRORED_COMPARISONS =
      Map.of(
          "equal", "equal",
          "not_equal", "not_equal",
          "less", "greater",
          "less_or_equal", "greater_or_equal",
          "greater", "less",
          "greater_or_equal", "less_or_equal");

  private ComparisonSimplifier() {}

  /** Returns an equivalent of {@code call}, which has an argument that is not a constant. */
  static Expr simplifyCall(Expr.Call call) {
    if (call.function().equals("in")) {
      return simplifyInList(call);
    }
    String mirrored = MIRRORED_COMPARISONS.get(call.function());
    if (mirrored == null) {
      return call;
    }
    Expr left = call.arguments().getFirst();
    Expr right = call.arguments().getLast();
    if (right instanceof Constant constant) {
      return simplifyComparison(call.function(), left, constant);
    }
    return left instanceof Constant constant ? simplifyComparison(mirrored, right, constant) : call;
  }

  private static Expr simplifyComparison(String function, Expr operand, Constant constant) {
    if (constant.value() instanceof LocalDate date
        && operand instanceof Expr.Call call
        && (call.function().equals("date") || call.function().equals("cast"))
        && call.arguments().getFirst() instanceof ColumnReference column
        && column.type().equals(Types.DATETIME)) {
      return compareWithDay(function, column, date);
    }
    TimeDifference difference = TimeDifference.tryParse(operand);
    if (difference != null && constant.value() instanceof Long count) {
      return Objects.requireNonNullElse(
          difference.compareWithCount(function, count),
          createComparison(function, operand, constant));
    }
    Expr source = findWidenedOperand(operand);
    if (source != null) {
      Constant narrowed = ConstantFolder.castConstant(constant, source.type());
      int direction = compareWithOriginal(narrowed, constant);
      // A cast to BOOLEAN does not round: -1 becomes TRUE.
      boolean isNearest =
          narrowed.value() != null && (direction == 0 || !source.type().equals(Types.BOOLEAN));
      String adjusted = isNearest ? adjustForRounding(function, direction) : null;
      if (adjusted != null) {
        return simplifyComparison(adjusted, source, narrowed);
      }
    }
    return createComparison(function, operand, constant);
  }

  /**
   * Returns the comparison to use with a bound that was rounded to the nearest narrow value in
   * {@code direction}, or null if there is none.
   */
  private static @Nullable String adjustForRounding(String function, int direction) {
    if (direction == 0) {
      return function;
    }
    return switch (function) {
      case "less", "less_or_equal" -> direction < 0 ? "less_or_equal" : "less";
      case "greater", "greater_or_equal" -> direction < 0 ? "greater" : "greater_or_equal";
      default -> null;
    };
  }

  private static Expr compareWithDay(String function, Expr dateTime, LocalDate date) {
    Constant first = new Constant(Types.DATETIME, date.atStartOfDay());
    Constant last = new Constant(Types.DATETIME, date.atTime(LocalTime.MAX));
    return switch (function) {
      case "less", "greater_or_equal" -> createComparison(function, dateTime, first);
      case "greater", "less_or_equal" -> createComparison(function, dateTime, last);
      case "not_equal" -> createCall("not", compareWithDay("equal", dateTime, date));
      default ->
          createCall(
              "and",
              createComparison("greater_or_equal", dateTime, first),
              createComparison("less_or_equal", dateTime, last));
    };
  }

  private static Expr simplifyInList(Expr.Call call) {
    Expr source = findWidenedOperand(call.arguments().getFirst());
    if (source == null) {
      return call;
    }
    List<Expr> arguments = new ArrayList<>(List.of(source));
    for (Expr element : call.arguments().subList(1, call.arguments().size())) {
      if (!(element instanceof Constant constant)) {
        return call;
      }
      Constant narrowed = ConstantFolder.castConstant(constant, source.type());
      if (compareWithOriginal(narrowed, constant) != 0) {
        return call;
      }
      arguments.add(narrowed);
    }
    return new Expr.Call("in", Types.BOOLEAN, arguments);
  }

  /** Returns the operand of a cast that keeps values and their order, or null for anything else. */
  private static @Nullable Expr findWidenedOperand(Expr expression) {
    if (!(expression instanceof Expr.Call call && call.function().equals("cast"))) {
      return null;
    }
    Expr operand = call.arguments().getFirst();
    DataType source = operand.type();
    DataType target = call.type();
    boolean isWidening =
        (Coercions.isExact(source) && Coercions.isExact(target))
            ? Coercions.getIntegerDigits(source) <= Coercions.getIntegerDigits(target)
                && source.getScale() <= target.getScale()
                && (Types.isDecimal(target) || !Types.isDecimal(source))
            : source.equals(Types.DATE) && target.equals(Types.DATETIME);
    return isWidening ? operand : null;
  }

  private static int compareWithOriginal(Constant narrowed, Constant original) {
    return Values.compare(
        ConstantFolder.castConstant(narrowed, original.type()).value(), original.value());
  }

  private static Expr createComparison(String function, Expr left, Expr right) {
    return new Expr.Call(function, Types.BOOLEAN, List.of(left, right));
  }
}
