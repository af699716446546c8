package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createConstant;
import static io.yardmaster.planner.expression.FunctionResolver.checkArgumentCount;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import java.time.LocalDate;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Doris's families of date functions with a unit in their name, such as hours_diff and
 * minute_floor.
 */
record UnitFunctionResolver(FunctionResolver functions, Slots slots) {
  private static final String UNITS = "second|minute|hour|day|week|month|quarter|year";
  private static final Pattern ARITHMETIC =
      Pattern.compile("(microsecond|millisecond|" + UNITS + ")s_(add|sub|diff)");
  private static final Pattern ROUNDING = Pattern.compile("(" + UNITS + ")_(floor|ceil)");
  private static final Expr DEFAULT_PERIOD = createConstant(1L);
  private static final Expr DEFAULT_ORIGIN = createConstant(LocalDate.of(1, 1, 1));

  /** Returns null if {@code name} is not one of these functions. */
  @Nullable Expr tryResolveCall(String name, List<Expr> arguments) {
    Matcher arithmetic = ARITHMETIC.matcher(name);
    if (arithmetic.matches()) {
      Expr moment = checkArgumentCount(name, arguments, 2, 2).getFirst();
      Expr unit = createConstant(arithmetic.group(1));
      return name.endsWith("diff")
          ? functions.resolveCall("timestampdiff", unit, arguments.getLast(), moment)
          : functions.resolveCall("date_" + arithmetic.group(2), moment, arguments.getLast(), unit);
    }
    Matcher rounding = ROUNDING.matcher(name);
    return rounding.matches()
        ? resolveRounding(
            rounding.group(2) + " to period",
            rounding.group(1),
            checkArgumentCount(name, arguments, 1, 3))
        : null;
  }

  /** The arguments are the moment, optionally the period, and optionally the origin. */
  private Expr resolveRounding(String definition, String unit, List<Expr> arguments) {
    Expr period = arguments.size() == 3 ? arguments.get(1) : DEFAULT_PERIOD;
    Expr origin = arguments.size() == 3 ? arguments.getLast() : DEFAULT_ORIGIN;
    if (arguments.size() == 2) {
      Expr second = arguments.getLast();
      Expr isPeriod = testForPeriod(second);
      if (isPeriod.equals(Expressions.TRUE)) {
        period = second;
      } else if (isPeriod instanceof Expr.Constant) {
        origin = second;
      } else {
        period = functions.resolveCall("if", isPeriod, second, period);
        origin = functions.resolveCall("if", isPeriod, origin, second);
      }
    }
    Expr moment = Coercions.coerceToTemporal(arguments.getFirst());
    period = functions.resolveCall("valid period", period);
    origin = functions.resolveCall("timestamp", origin);
    Expr limit =
        functions.resolveCall(definition.startsWith("floor") ? "min date" : "max datetime");
    return functions.resolveCall(
        definition,
        moment,
        period,
        origin,
        createConstant(unit),
        countWholePeriods(moment, period, origin, unit),
        countWholePeriods(limit, period, origin, unit));
  }

  /** Returns whether the second of two arguments is the period. Of text, only the value tells. */
  private Expr testForPeriod(Expr argument) {
    if (!Types.isString(argument.type())) {
      return createConstant(Coercions.isNumeric(argument.type()));
    }
    Expr isPeriod = functions.resolveCall("is period", argument);
    return Expressions.isConstant(isPeriod) ? slots.pinAndFold(isPeriod) : isPeriod;
  }

  /**
   * Returns the units from {@code origin} to one of the two bounds around {@code moment}. date_add
   * clamps the day of a month and timestampdiff does not, so months are counted by the calendar.
   */
  private Expr countWholePeriods(Expr moment, Expr period, Expr origin, String unit) {
    String definition =
        List.of("month", "quarter", "year").contains(unit)
            ? "whole calendar periods"
            : "whole periods";
    return functions.resolveCall(definition, moment, period, origin, createConstant(unit));
  }
}
