package io.yardmaster.planner.expression;

import io.yardmaster.engine.expression.Expr;
import java.time.LocalDateTime;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/**
 * Recognizes the literals that come from a clock. Dashboards send them as plain values, so only the
 * value can tell. A wrong guess affects speed, and never a result.
 */
public final class TimeLiterals {
  public static final long MICROS_PER_SECOND = 1_000_000;

  /** Only a value from the years 2001 to 2096 counts as a time. */
  private static final long MIN_EPOCH_SECOND = 1_000_000_000;

  private static final long MAX_EPOCH_SECOND = 4_000_000_000L;

  private TimeLiterals() {}

  /** Returns the unit of a Unix time in seconds, milliseconds or microseconds, if it is one. */
  public static OptionalLong findUnitsPerSecond(long value) {
    for (long unit = 1; unit <= MICROS_PER_SECOND; unit *= 1000) {
      if (value / unit >= MIN_EPOCH_SECOND && value / unit < MAX_EPOCH_SECOND) {
        return OptionalLong.of(unit);
      }
    }
    return OptionalLong.empty();
  }

  /**
   * Returns a literal of {@code expression} that probably differs in each run of its query, or
   * null. A date or a midnight stays the same for a day.
   */
  public static Expr.@Nullable Constant findVaryingTime(Expr expression) {
    if (expression instanceof Expr.Constant constant) {
      return constant.value() instanceof LocalDateTime time
              && !time.toLocalTime().equals(LocalTime.MIDNIGHT)
              && findUnitsPerSecond(time.toEpochSecond(ZoneOffset.UTC)).isPresent()
          ? constant
          : null;
    }
    if (expression instanceof Expr.Call call) {
      for (Expr argument : call.arguments()) {
        Expr.Constant time =
            isUnixTime(argument) && takesUnixTimes(call.function())
                ? (Expr.Constant) argument
                : findVaryingTime(argument);
        if (time != null) {
          return time;
        }
      }
    }
    return null;
  }

  public static boolean isUnixTime(Expr expression) {
    return expression instanceof Expr.Constant(_, Number number)
        && findUnitsPerSecond(number.longValue()).isPresent();
  }

  /** A factor or a divisor of that size converts a unit. */
  private static boolean takesUnixTimes(String function) {
    return switch (function) {
      case "subtract", "less", "less_or_equal", "greater", "greater_or_equal" -> true;
      default -> false;
    };
  }
}
