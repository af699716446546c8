package io.yardmaster.query.pruning;

import com.google.common.collect.ImmutableSet;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.planner.expression.InterruptibleFunctions;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** An expression whose bounds follow from those of the partition columns. */
interface BoundedOperand {
  /** These never decrease as their first argument grows, and are NULL only where an argument is. */
  ImmutableSet<String> MONOTONIC_FUNCTIONS =
      ImmutableSet.of("date", "date_trunc", "to_days", "year");

  ColumnBounds getBounds(List<ColumnBounds> partitionBounds);

  /** Returns null unless {@code operand} is a partition column or a monotonic function of one. */
  static @Nullable BoundedOperand compile(Expr operand, List<Integer> partitionColumns) {
    if (operand instanceof Expr.ColumnReference column) {
      int index = partitionColumns.indexOf(column.index());
      return index < 0 ? null : bounds -> bounds.get(index);
    }
    if (operand instanceof Expr.Call call && isMonotonic(call)) {
      BoundedOperand argument = compile(call.arguments().getFirst(), partitionColumns);
      return argument == null ? null : bounds -> applyCall(call, argument.getBounds(bounds));
    }
    return operand instanceof Expr.Call call
            && call.function().equals("case")
            && call.arguments().size() == 3
        ? compileRangeCheck(call, partitionColumns)
        : null;
  }

  /** Compiles {@code case(x >= min, value, ...)}, which keeps a date function within its range. */
  private static @Nullable BoundedOperand compileRangeCheck(
      Expr.Call call, List<Integer> partitionColumns) {
    if (!(call.arguments().getFirst() instanceof Expr.Call check
        && check.function().equals("greater_or_equal")
        && check.arguments().getLast() instanceof Expr.Constant)) {
      return null;
    }
    BoundedOperand checked = compile(check.arguments().getFirst(), partitionColumns);
    BoundedOperand value = compile(call.arguments().get(1), partitionColumns);
    if (checked == null || value == null) {
      return null;
    }
    return bounds ->
        Objects.equals(true, evaluateCall(check, checked.getBounds(bounds).low()))
            ? value.getBounds(bounds)
            : ColumnBounds.ALL;
  }

  private static boolean isMonotonic(Expr.Call call) {
    return MONOTONIC_FUNCTIONS.contains(call.function())
        || (call.function().equals("cast")
            && Types.isTemporal(call.type())
            && Types.isTemporal(call.arguments().getFirst().type()));
  }

  private static ColumnBounds applyCall(Expr.Call call, ColumnBounds bounds) {
    try {
      boolean isUnbounded = bounds.upperEnd() == ColumnBounds.UpperEnd.UNBOUNDED;
      return new ColumnBounds(
          evaluateCall(call, bounds.low()),
          evaluateCall(call, bounds.high()),
          isUnbounded ? bounds.upperEnd() : ColumnBounds.UpperEnd.INCLUSIVE);
    } catch (EngineException _) {
      return ColumnBounds.ALL; // A bound, or its week, is before the first valid date.
    }
  }

  private static @Nullable Object evaluateCall(Expr.Call call, @Nullable Object firstArgument) {
    List<Expr> arguments = new ArrayList<>(call.arguments());
    arguments.set(0, new Expr.Constant(arguments.getFirst().type(), firstArgument));
    return InterruptibleFunctions.COMPILER
        .evaluateConstant(new Expr.Call(call.function(), call.type(), arguments))
        .value();
  }
}
