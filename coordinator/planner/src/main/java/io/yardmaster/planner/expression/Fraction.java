package io.yardmaster.planner.expression;

import static io.yardmaster.planner.expression.Expressions.createCall;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** DOUBLE arithmetic on exact numbers as one exact division: a / b + n is (a + n * b) / b. */
record Fraction(Term dividend, Term divisor) {
  /** A sum repeats each divisor, so the size of the result can grow exponentially with this. */
  private static final int MAX_OPERATOR_COUNT = 16;

  /** Rounding repeats its operand up to five times, so it counts as this many operators. */
  private static final int ROUNDING_OPERATOR_COUNT = 4;

  private static final Term ONE = Term.of(Expressions.createConstant(1L));

  /**
   * A DECIMAL expression whose magnitude is at most {@code bound}, and which may not fit its type.
   */
  record Term(Expr value, BigDecimal bound, int scale) {
    static Term of(Expr exact) {
      DataType type = Coercions.toDecimal(exact.type());
      BigDecimal bound =
          switch (exact) {
            case Expr.Constant(_, Long number) -> BigDecimal.valueOf(number).abs();
            case Expr.Constant(_, BigDecimal number) -> number.abs();
            default ->
                exact.type().equals(Types.BIGINT)
                    ? BigDecimal.valueOf(Long.MIN_VALUE).abs()
                    : BigDecimal.TEN
                        .pow(type.getPrecision())
                        .subtract(BigDecimal.ONE)
                        .movePointLeft(type.getScale());
          };
      // With a bound of at least 1, a product fits only if its factors do.
      return new Term(exact.castTo(type), bound.max(BigDecimal.ONE), type.getScale());
    }

    Term multiplyBy(Term other) {
      if (equals(ONE) || other.equals(ONE)) {
        return equals(ONE) ? other : this;
      }
      return combineWith("multiply", other, bound.multiply(other.bound), scale + other.scale);
    }

    /** {@code function} is "add" or "subtract". */
    Term addOrSubtract(String function, Term other) {
      return combineWith(function, other, bound.add(other.bound), Math.max(scale, other.scale));
    }

    /** Makes zero NULL, for a divisor that becomes a factor of a dividend. */
    Term excludeZero() {
      Expr zero = Expressions.createConstant(0L).castTo(value.type());
      return equals(ONE) ? this : new Term(createCall("nullif", value, zero), bound, scale);
    }

    boolean fitsDecimal() {
      return bound.movePointRight(scale).compareTo(BigDecimal.TEN.pow(Types.MAX_DECIMAL_PRECISION))
          < 0;
    }

    private Term combineWith(String function, Term other, BigDecimal newBound, int newScale) {
      DataType type = createType(Math.min(newScale, Types.MAX_DECIMAL_PRECISION));
      return new Term(
          new Expr.Call(function, type, List.of(value, other.value)), newBound, newScale);
    }
  }

  /** Returns null unless {@code value} has a division, and no row can overflow its exact form. */
  static @Nullable Fraction tryConvert(Expr value) {
    List<String> operators = new ArrayList<>();
    Fraction fraction = convertPart(value, operators);
    return operators.contains("divide") ? fraction : null;
  }

  Expr divideToScale(int scale) {
    return new Expr.Call("divide", createType(scale), List.of(dividend.value, divisor.value));
  }

  /** Adds the name of each operator that it converts to {@code operators}. */
  private static @Nullable Fraction convertPart(Expr part, List<String> operators) {
    if (!(part instanceof Expr.Call(String function, DataType type, List<Expr> arguments))
        || !type.equals(Types.DOUBLE)) {
      return null;
    }
    if (function.equals("cast")) {
      Expr operand = arguments.getFirst();
      return Coercions.isExact(operand.type()) ? new Fraction(Term.of(operand), ONE) : null;
    }
    if (operators.size() >= MAX_OPERATOR_COUNT) {
      return null;
    }
    if (!List.of("add", "subtract", "multiply", "divide", "negate").contains(function)) {
      return convertRounding((Expr.Call) part, operators);
    }
    operators.add(function);
    Fraction left =
        function.equals("negate")
            ? new Fraction(Term.of(Expressions.createConstant(-1L)), ONE)
            : convertPart(arguments.getFirst(), operators);
    Fraction right = convertPart(arguments.getLast(), operators);
    if (left == null || right == null) {
      return null;
    }
    Fraction result = left.applyOperator(function, right);
    return result.dividend.fitsDecimal() && result.divisor.fitsDecimal() ? result : null;
  }

  /** Returns null unless {@code call} rounds a fraction to a constant number of fraction digits. */
  private static @Nullable Fraction convertRounding(Expr.Call call, List<String> operators) {
    boolean isRound = isRoundingAwayFromZero(call);
    if (!isRound && !List.of("floor", "ceil", "truncate").contains(call.function())) {
      return null;
    }
    Expr.Call rounding = isRound ? (Expr.Call) call.arguments().getLast() : call;
    List<Expr> arguments = rounding.arguments();
    Expr digits = arguments.size() == 1 ? Expressions.createConstant(0L) : arguments.getLast();
    if (!(digits instanceof Expr.Constant(_, Long scale))
        || scale < 0
        || scale > Types.MAX_DECIMAL_PRECISION) {
      return null;
    }
    operators.addAll(Collections.nCopies(ROUNDING_OPERATOR_COUNT, rounding.function()));
    Fraction operand = convertPart(arguments.getFirst(), operators);
    Term result =
        operand == null ? null : operand.roundToScale(rounding.function(), scale.intValue());
    return result == null ? null : new Fraction(result, ONE);
  }

  /**
   * Recognizes the derived function "round double", which ends with the engine's rounding of the
   * same operand.
   */
  private static boolean isRoundingAwayFromZero(Expr.Call call) {
    return call.function().equals("coalesce")
        && call.arguments().size() == 2
        && call.arguments().getLast() instanceof Expr.Call(String function, _, List<Expr> arguments)
        && function.equals("round")
        && Expressions.containsNode(
            call.arguments().getFirst(),
            node ->
                node instanceof Expr.Call inner
                    && inner.function().equals("truncate")
                    && inner.arguments().getFirst().equals(arguments.getFirst()));
  }

  /** The division rounds to the nearest value, which may be one unit beyond the expected one. */
  private @Nullable Term roundToScale(String function, int scale) {
    BigDecimal bound = dividend.bound.movePointRight(divisor.scale).add(BigDecimal.ONE);
    Term nearest = new Term(divideToScale(scale), bound, scale);
    Term product =
        nearest.combineWith(
            "multiply", divisor, dividend.bound.add(divisor.bound), scale + divisor.scale);
    Term remainder = dividend.addOrSubtract("subtract", product);
    if (!nearest.fitsDecimal() || !remainder.fitsDecimal()) {
      return null;
    }
    if (function.equals("round")) {
      return nearest;
    }
    Expr direction =
        switch (function) {
          case "floor" -> createBigint(-1);
          case "ceil" -> createBigint(1);
          default -> createCall("negate", createSign(nearest));
        };
    Expr errorSign = createCall("multiply", createSign(remainder), createSign(divisor));
    Expr stepCount =
        createCall("if", createCall("equal", errorSign, direction), direction, createBigint(0));
    DataType type = createType(scale);
    Expr unit = new Expr.Constant(type, BigDecimal.valueOf(1, scale));
    Expr correction =
        new Expr.Call("multiply", type, List.of(stepCount.castTo(createType(0)), unit));
    return new Term(new Expr.Call("add", type, List.of(nearest.value, correction)), bound, scale);
  }

  private static Expr createBigint(long value) {
    return new Expr.Constant(Types.BIGINT, value);
  }

  private static Expr createSign(Term term) {
    return createCall("sign", term.value).castTo(Types.BIGINT);
  }

  private Fraction applyOperator(String function, Fraction other) {
    return switch (function) {
      case "add", "subtract" ->
          new Fraction(
              dividend
                  .multiplyBy(other.divisor)
                  .addOrSubtract(function, other.dividend.multiplyBy(divisor)),
              divisor.multiplyBy(other.divisor));
      case "divide" ->
          new Fraction(
              dividend.multiplyBy(other.divisor.excludeZero()), divisor.multiplyBy(other.dividend));
      default ->
          new Fraction(dividend.multiplyBy(other.dividend), divisor.multiplyBy(other.divisor));
    };
  }

  private static DataType createType(int scale) {
    return Types.createDecimal(Types.MAX_DECIMAL_PRECISION, scale);
  }
}
