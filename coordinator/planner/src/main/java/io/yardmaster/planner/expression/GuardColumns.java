package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.FALSE;
import static io.yardmaster.planner.expression.Expressions.TRUE;
import static io.yardmaster.planner.expression.Expressions.createCall;
import static io.yardmaster.planner.expression.Expressions.isCallTo;
import static io.yardmaster.planner.expression.Expressions.mapArguments;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The columns in which operators pass on the guard digits of {@link Quotients}. A guard column is
 * NULL for a value that does not fit it. For a row whose guard digits are missing, or would
 * overflow in an intermediate result, an expression reads the rounded columns instead.
 */
public final class GuardColumns {
  /** Its argument is an unrounded quotient. */
  private static final String WRITE = "$write_guard_column";

  /** Its arguments are a guard column and the rounded column. */
  private static final String READ = "$read_guard_column";

  /** Like the arithmetic operators, these have guard digits if an argument has. */
  private static final Set<String> PROPAGATING_FUNCTIONS =
      Set.of("if", "case", "coalesce", "ifnull", "nullif", "greatest", "least", "abs", "negate");

  /** Nested fallbacks grow exponentially. Above this factor, an overflow remains an error. */
  private static final int MAX_GROWTH_FACTOR = 24;

  private GuardColumns() {}

  /** Returns what a guard column of {@code type} holds for {@code value}. */
  public static Expr writeValue(Expr value, DataType type) {
    return new Expr.Call(
        WRITE, type, List.of(Quotients.widenValue(Quotients.getUnrounded(value), type)));
  }

  /** Returns the quotient whose {@code guardColumn} holds a result of {@link #writeValue}. */
  public static Expr readQuotient(Expr guardColumn, Expr rounded) {
    return Quotients.combineForms(
        new Expr.Call(READ, guardColumn.type(), List.of(guardColumn, rounded)), rounded);
  }

  /** Returns whether the guard digits of {@code unrounded} come from a guard column. */
  static boolean readsGuardColumn(Expr unrounded) {
    return isCallTo(unrounded, READ)
        || (unrounded instanceof Expr.Call call
            && propagatesGuardDigits(call)
            && call.arguments().stream().anyMatch(GuardColumns::readsGuardColumn));
  }

  /** Replaces the placeholders of this class. Group keys must have been matched before. */
  public static Expr expandPlaceholders(Expr expression) {
    return Expressions.containsNode(
            expression, node -> isCallTo(node, READ) || isCallTo(node, WRITE))
        ? replaceRemainingReads(addFallbacks(expression))
        : expression;
  }

  private static boolean propagatesGuardDigits(Expr.Call call) {
    return (Quotients.isOperator(call) || PROPAGATING_FUNCTIONS.contains(call.function()))
        && Types.isDecimal(call.type())
        && call.type().equals(Quotients.widenType(call.type()));
  }

  private static Expr addFallbacks(Expr expression) {
    if (!(expression instanceof Expr.Call original)) {
      return expression;
    }
    if (Quotients.hasGuardDigits(original) && original.arguments().size() == 2) {
      return addFallbacks(Quotients.selectRoundedForm(original));
    }
    Expr.Call call = mapArguments(original, GuardColumns::addFallbacks);
    if (isCallTo(call, WRITE)) {
      Expr unrounded = call.arguments().getFirst();
      Expr result =
          selectBranch(
              createOverflowTest(unrounded),
              new Constant(call.type(), null),
              useGuardColumns(unrounded));
      return exceedsGrowthLimit(result, original) ? unrounded : result;
    }
    if (propagatesGuardDigits(call)
        || call.arguments().stream().noneMatch(GuardColumns::readsGuardColumn)) {
      return call;
    }
    // The outermost operator of a rounded quotient computes in the declared type.
    List<Expr> operands =
        Quotients.getUnrounded(call) instanceof Expr.Call operator && Quotients.isOperator(operator)
            ? operator.arguments()
            : call.arguments();
    Expr result =
        selectBranch(
            createOverflowTest(operands, FALSE),
            createFallback(call),
            mapArguments(call, GuardColumns::useGuardColumns));
    return exceedsGrowthLimit(result, original) ? call : result;
  }

  /** Returns the value of {@code call}, which consumes guard digits, for the rounded columns. */
  private static Expr createFallback(Expr.Call call) {
    List<Expr> arguments = mapArguments(call, GuardColumns::useRoundedColumns).arguments();
    if (isCallTo(call, "cast")) {
      return Quotients.getUnrounded(arguments.getFirst()).castTo(call.type());
    }
    return Coercions.coerce(
        Quotients.hasGuardDigits(call)
            ? arguments.getFirst()
            : OverloadResolver.resolveCall(call.function(), arguments),
        call.type());
  }

  private static Expr useRoundedColumns(Expr unrounded) {
    return switch (unrounded) {
      case Expr.Call call when isCallTo(call, READ) -> call.arguments().getLast();
      case Expr.Call call when propagatesGuardDigits(call) ->
          resolveFallbackCall(mapArguments(call, GuardColumns::useRoundedColumns));
      default -> unrounded;
    };
  }

  /**
   * The guard digits of a narrower branch, such as 1 / x, would make a wider one overflow again.
   */
  private static Expr resolveFallbackCall(Expr.Call call) {
    List<Expr> arguments = new ArrayList<>(call.arguments());
    if (!Quotients.isOperator(call)) {
      DataType type = OverloadResolver.resolveEngineCall(call.function(), arguments).type();
      arguments.replaceAll(
          value ->
              Quotients.hasGuardDigits(value) && !value.type().equals(type)
                  ? new Expr.Call("cast", type, List.of(Coercions.coerce(value, type)))
                  : value);
    }
    return OverloadResolver.resolveCall(call.function(), arguments);
  }

  private static Expr useGuardColumns(Expr unrounded) {
    return switch (unrounded) {
      case Expr.Call call when isCallTo(call, READ) -> call.arguments().getFirst();
      case Expr.Call call when propagatesGuardDigits(call) ->
          mapArguments(call, GuardColumns::useGuardColumns);
      default -> unrounded;
    };
  }

  /** A read without a fallback fails for a value that its guard column cannot hold. */
  private static Expr replaceRemainingReads(Expr expression) {
    if (!(expression instanceof Expr.Call original)) {
      return expression;
    }
    Expr.Call call = mapArguments(original, GuardColumns::replaceRemainingReads);
    return isCallTo(call, READ)
        ? selectBranch(
            createOverflowTest(call),
            Quotients.widenValue(call.arguments().getLast(), call.type()),
            call.arguments().getFirst())
        : call;
  }

  /**
   * Returns a predicate that is TRUE if the guard columns do not give {@code unrounded}. It
   * evaluates only the branches that {@code unrounded} does.
   */
  private static Expr createOverflowTest(Expr unrounded) {
    if (!(unrounded instanceof Expr.Call call)) {
      return FALSE;
    }
    List<Expr> arguments = call.arguments();
    if (isCallTo(call, READ)) {
      return createMismatchTest(arguments.getFirst(), arguments.getLast());
    }
    if (!propagatesGuardDigits(call)) {
      return FALSE;
    }
    List<Expr> branches = new ArrayList<>();
    switch (call.function()) {
      case "if", "case" -> {
        for (int index = 0; index + 1 < arguments.size(); index += 2) {
          branches.add(arguments.get(index));
          branches.add(createOverflowTest(arguments.get(index + 1)));
        }
      }
      case "coalesce", "ifnull" -> {
        for (Expr argument : arguments.subList(0, arguments.size() - 1)) {
          branches.addAll(List.of(createOverflowTest(argument), TRUE));
          branches.addAll(List.of(createCall("is_not_null", useGuardColumns(argument)), FALSE));
        }
      }
      default -> {
        return createOverflowTest(arguments, createRangeTest(call));
      }
    }
    branches.add(createOverflowTest(arguments.getLast()));
    return new Expr.Call("case", Types.BOOLEAN, branches);
  }

  /** Evaluates {@code resultTest} only if none of {@code operands} overflows. */
  private static Expr createOverflowTest(List<Expr> operands, Expr resultTest) {
    List<Expr> branches = new ArrayList<>();
    for (Expr operand : operands) {
      Expr test = createOverflowTest(operand);
      if (!test.equals(FALSE)) {
        branches.addAll(List.of(test, TRUE));
      }
    }
    branches.add(resultTest);
    return branches.size() == 1 ? resultTest : new Expr.Call("case", Types.BOOLEAN, branches);
  }

  /** Only {@link Coercions#WIDE_DECIMAL} can have fewer integer digits than the declared type. */
  private static Expr createRangeTest(Expr.Call call) {
    if (!Quotients.isOperator(call) || !call.type().equals(Coercions.WIDE_DECIMAL)) {
      return FALSE;
    }
    DataType integerType = Types.createDecimal(Types.MAX_DECIMAL_PRECISION, 0);
    return Quotients.createMagnitudeTest(
        Quotients.roundToType(useGuardColumns(call), integerType),
        Coercions.getIntegerDigits(call.type()));
  }

  /** MAX skips the NULL of a large value, so its guard column can be that of another row. */
  private static Expr createMismatchTest(Expr guardColumn, Expr rounded) {
    DataType type = rounded.type();
    if (type.getPrecision() < Types.MAX_DECIMAL_PRECISION
        && Coercions.getIntegerDigits(type) <= Coercions.getIntegerDigits(guardColumn.type())) {
      return FALSE;
    }
    DataType differenceType = Types.createDecimal(Types.MAX_DECIMAL_PRECISION, type.getScale());
    Expr difference = new Expr.Call("subtract", differenceType, List.of(rounded, guardColumn));
    Expr tolerance = new Constant(differenceType, BigDecimal.valueOf(1, type.getScale()));
    return createCall(
        "ifnull",
        createCall("greater", createCall("abs", difference), tolerance),
        createCall("is_not_null", rounded));
  }

  private static boolean exceedsGrowthLimit(Expr expanded, Expr original) {
    return countNodes(expanded) > MAX_GROWTH_FACTOR * countNodes(original);
  }

  private static long countNodes(Expr expression) {
    long nodeCount = 1;
    if (expression instanceof Expr.Call call) {
      RequestControl.checkCurrent();
      for (Expr argument : call.arguments()) {
        nodeCount += countNodes(argument);
      }
    }
    return nodeCount;
  }

  private static Expr selectBranch(Expr overflowTest, Expr fallback, Expr value) {
    return overflowTest.equals(FALSE)
        ? value
        : new Expr.Call("if", value.type(), List.of(overflowTest, fallback, value));
  }
}
