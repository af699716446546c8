package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createConstant;
import static io.yardmaster.planner.expression.FunctionResolver.checkArgumentCount;

import io.yardmaster.engine.expression.Expr;
import java.time.LocalDate;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Doris's families of date functions with a unit in their name, such as hours_diff and
 * minute_floor.
 */
record UnitFunctionResolver(FunctionResolver functions) {
  private static final String UNITS = "second|minute|hour|day|week|month|quarter|year";
  private static final Pattern ARITHMETIC =
      Pattern.compile("(microsecond|millisecond|" + UNITS + ")s_(add|sub|diff)");
  private static final Pattern ROUNDING = Pattern.compile("(" + UNITS + ")_(floor|ceil)");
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
            createConstant(rounding.group(1)),
            checkArgumentCount(name, arguments, 1, 3))
        : null;
  }

  /** The arguments are the moment, optionally the period, and optionally the origin. */
  private Expr resolveRounding(String definition, Expr unit, List<Expr> arguments) {
    boolean hasPeriod =
        arguments.size() == 3
            || (arguments.size() == 2 && Coercions.isNumeric(arguments.getLast().type()));
    Expr origin = arguments.size() > (hasPeriod ? 2 : 1) ? arguments.getLast() : DEFAULT_ORIGIN;
    return functions.resolveCall(
        definition,
        Coercions.coerceToTemporal(arguments.getFirst()),
        functions.resolveCall("valid period", hasPeriod ? arguments.get(1) : createConstant(1L)),
        functions.resolveCall("timestamp", origin),
        unit);
  }
}
