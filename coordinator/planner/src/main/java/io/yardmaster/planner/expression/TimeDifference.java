package io.yardmaster.planner.expression;

import com.google.common.collect.ImmutableMap;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The whole units from {@code start} to {@code end}, one of which is a constant. A limit on it, as
 * in {@code TIMESTAMPDIFF(MINUTE, t, NOW()) < 15}, is a range of the other, which prunes partitions
 * and which the result cache can maintain.
 *
 * @param start of the same type as {@code end}
 * @param unitLength in microseconds for a DATETIME, and otherwise 1
 */
record TimeDifference(Expr start, Expr end, long unitLength) {
  /** Months have no fixed length. */
  private static final ImmutableMap<String, ChronoUnit> UNITS =
      ImmutableMap.of(
          "microsecond", ChronoUnit.MICROS,
          "millisecond", ChronoUnit.MILLIS,
          "second", ChronoUnit.SECONDS,
          "minute", ChronoUnit.MINUTES,
          "hour", ChronoUnit.HOURS,
          "day", ChronoUnit.DAYS,
          "week", ChronoUnit.WEEKS);

  /** Returns null unless {@code expression} is such a difference. */
  static @Nullable TimeDifference tryParse(Expr expression) {
    if (!(expression instanceof Expr.Call call) || call.arguments().size() < 2) {
      return null;
    }
    Expr first = call.arguments().getFirst();
    Expr last = call.arguments().getLast();
    return switch (call.function()) {
      case "timestampdiff" -> {
        ChronoUnit unit = first instanceof Constant(_, String name) ? UNITS.get(name) : null;
        yield unit == null
            ? null
            : tryCreate(
                call.arguments().get(1),
                last,
                Types.DATETIME,
                TimeUnit.MICROSECONDS.convert(unit.getDuration()));
      }
      case "datediff" -> tryCreate(last, first, Types.DATE, 1);
      // Other differences keep their overflow errors.
      case "subtract" ->
          call.type().equals(Types.BIGINT) && TimeLiterals.isUnixTime(first)
              ? tryCreate(last, first, Types.BIGINT, 1)
              : null;
      default -> null;
    };
  }

  /**
   * Returns the equivalent of comparing this with {@code count}, or null if that is no valid range.
   */
  @Nullable Expr compareWithCount(String function, long count) {
    try {
      long nextCount = Math.incrementExact(count);
      return switch (function) {
        case "less" -> createBound(count, /* isAtLeast= */ false);
        case "less_or_equal" -> createBound(nextCount, /* isAtLeast= */ false);
        case "greater" -> createBound(nextCount, /* isAtLeast= */ true);
        case "greater_or_equal" -> createBound(count, /* isAtLeast= */ true);
        default -> null;
      };
    } catch (ArithmeticException _) {
      return null;
    }
  }

  /** Returns the condition for at least {@code count} units, or else for fewer. */
  private @Nullable Expr createBound(long count, boolean isAtLeast) {
    // A partial unit is rounded toward zero.
    long minDistance =
        count > 0
            ? Math.multiplyExact(count, unitLength)
            : Math.multiplyExact(Math.decrementExact(count), unitLength) + 1;
    boolean isEndConstant = end instanceof Constant;
    Expr operand = isEndConstant ? start : end;
    DataType type = operand.type();
    long origin = Vector.of(type, ((Constant) (isEndConstant ? end : start)).value()).getLong(0);
    long bound =
        isEndConstant
            ? Math.subtractExact(origin, minDistance)
            : Math.addExact(origin, minDistance);
    if (bound < Types.getMinLong(type) || bound > Types.getMaxLong(type)) {
      return null;
    }
    Constant limit = new Constant(type, Values.fromLong(bound, type.getKind()));
    String function = isAtLeast ? "greater_or_equal" : "less";
    return ComparisonSimplifier.simplifyCall(
        new Expr.Call(
            function, Types.BOOLEAN, isEndConstant ? List.of(limit, start) : List.of(end, limit)));
  }

  private static @Nullable TimeDifference tryCreate(
      Expr start, Expr end, DataType type, long unitLength) {
    return isValue(start) == isValue(end)
        ? null
        : new TimeDifference(castOperand(start, type), castOperand(end, type), unitLength);
  }

  private static boolean isValue(Expr operand) {
    return operand instanceof Constant constant && constant.value() != null;
  }

  private static Expr castOperand(Expr operand, DataType type) {
    return operand instanceof Constant constant
        ? ConstantFolder.castConstant(constant, type)
        : operand.castTo(type);
  }
}
