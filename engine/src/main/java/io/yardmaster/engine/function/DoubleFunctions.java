package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofRows;
import static io.yardmaster.engine.expression.Parameter.DOUBLE;
import static io.yardmaster.engine.expression.Parameter.INTEGER;

import io.yardmaster.engine.expression.Implementation;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.DoubleBinaryOperator;
import java.util.function.DoubleUnaryOperator;

/** Arithmetic on DOUBLE. {@link StrictMath} gives the same bits on every node. */
final class DoubleFunctions {
  private static final Signature UNARY = Signature.of(DOUBLE);
  private static final Signature BINARY = Signature.of(DOUBLE, DOUBLE);

  private DoubleFunctions() {}

  static void register(FunctionList functions) {
    addArithmetic(functions, "add", Double::sum);
    addArithmetic(functions, "subtract", (left, right) -> left - right);
    addArithmetic(functions, "multiply", (left, right) -> left * right);
    addDivision(functions, "divide", (dividend, divisor) -> dividend / divisor);
    addDivision(functions, "modulo", (dividend, divisor) -> dividend % divisor);
    addTotal(functions, "negate", value -> -value);
    addTotal(functions, "abs", Math::abs);
    addTotal(functions, "ceil", value -> Math.ceil(value) + 0.0); // The sum is never -0.
    addTotal(functions, "floor", Math::floor);
    addRounding(functions, "round", RoundingMode.HALF_EVEN);
    addRounding(functions, "truncate", RoundingMode.DOWN);
    functions.add(
        "sign",
        UNARY,
        Types.INT,
        SlotKernels.ofSlots(
            bits -> Integer.signum(Values.compareDoubles(Double.longBitsToDouble(bits), 0))));

    addPartial(functions, "sqrt", StrictMath::sqrt);
    addPartial(functions, "cbrt", StrictMath::cbrt);
    addPartial(functions, "exp", StrictMath::exp);
    addPartial(functions, "ln", DoubleFunctions::computeLogarithm);
    addPartial(functions, "log2", DoubleFunctions::computeBinaryLogarithm);
    addPartial(functions, "log10", value -> value > 0 ? StrictMath.log10(value) : Double.NaN);
    addPartial(functions, "sin", StrictMath::sin);
    addPartial(functions, "cos", StrictMath::cos);
    addPartial(functions, "tan", StrictMath::tan);
    addPartial(functions, "cot", value -> 1 / StrictMath.tan(value));
    addPartial(functions, "asin", StrictMath::asin);
    addPartial(functions, "acos", StrictMath::acos);
    addPartial(functions, "atan", StrictMath::atan);
    addPartial(functions, "sinh", StrictMath::sinh);
    addPartial(functions, "cosh", StrictMath::cosh);
    addPartial(functions, "tanh", StrictMath::tanh);
    addPartial(functions, "degrees", StrictMath::toDegrees);
    addPartial(functions, "radians", StrictMath::toRadians);
    functions.add("pow", BINARY, Types.DOUBLE, createPartial(StrictMath::pow));
    functions.add("atan2", BINARY, Types.DOUBLE, createPartial(StrictMath::atan2));
    functions.add(
        "log",
        BINARY,
        Types.DOUBLE,
        createPartial(
            (base, value) ->
                base == 1 ? Double.NaN : computeLogarithm(value) / computeLogarithm(base)));
  }

  private static void addArithmetic(
      FunctionList functions, String name, DoubleBinaryOperator operation) {
    functions.add(
        name,
        BINARY,
        Types.DOUBLE,
        SlotKernels.ofSlotPairs(
            (left, right) ->
                Double.doubleToRawLongBits(
                    applyChecked(
                        operation,
                        Double.longBitsToDouble(left),
                        Double.longBitsToDouble(right)))));
  }

  private static void addDivision(
      FunctionList functions, String name, DoubleBinaryOperator operation) {
    functions.add(
        name,
        BINARY,
        Types.DOUBLE,
        ofRows(
            (arguments, row, output) -> {
              double divisor = arguments[1].getDouble(row);
              if (divisor == 0) {
                output.appendNull();
              } else {
                output.appendDouble(applyChecked(operation, arguments[0].getDouble(row), divisor));
              }
            }));
  }

  /** Adds a function that has a result for every argument. */
  private static void addTotal(FunctionList functions, String name, DoubleUnaryOperator operation) {
    functions.add(
        name,
        UNARY,
        Types.DOUBLE,
        SlotKernels.ofSlots(
            bits ->
                Double.doubleToRawLongBits(
                    operation.applyAsDouble(Double.longBitsToDouble(bits)))));
  }

  private static void addPartial(
      FunctionList functions, String name, DoubleUnaryOperator operation) {
    functions.add(
        name, UNARY, Types.DOUBLE, createPartial((value, _) -> operation.applyAsDouble(value)));
  }

  /** {@code operation} takes the first and last argument, and returns NaN outside its domain. */
  private static Implementation createPartial(DoubleBinaryOperator operation) {
    return ofRows(
        (arguments, row, output) -> {
          double result =
              applyChecked(
                  operation,
                  arguments[0].getDouble(row),
                  arguments[arguments.length - 1].getDouble(row));
          if (Double.isNaN(result)) {
            output.appendNull();
          } else {
            output.appendDouble(result);
          }
        });
  }

  private static void addRounding(FunctionList functions, String name, RoundingMode mode) {
    functions.add(
        name,
        UNARY.withOptional(INTEGER),
        Types.DOUBLE,
        ofRows(
            (arguments, row, output) -> {
              double value = arguments[0].getDouble(row);
              if (Double.isFinite(value)) {
                value =
                    checkFinite(
                        DecimalFunctions.roundToDigits(
                                BigDecimal.valueOf(value), arguments, row, mode)
                            .doubleValue());
              }
              output.appendDouble(value);
            }));
  }

  private static double applyChecked(DoubleBinaryOperator operation, double left, double right) {
    double result = operation.applyAsDouble(left, right);
    return Double.isFinite(left) && Double.isFinite(right) ? checkFinite(result) : result;
  }

  private static double checkFinite(double result) {
    if (Double.isInfinite(result)) {
      throw new ArithmeticException("the result is infinite");
    }
    return result;
  }

  private static double computeLogarithm(double value) {
    return value > 0 ? StrictMath.log(value) : Double.NaN;
  }

  /** Exact for powers of two, which a quotient of natural logarithms is not. */
  private static double computeBinaryLogarithm(double value) {
    int exponent = Math.getExponent(value);
    return Double.isFinite(value) && value == Math.scalb(1.0, exponent)
        ? exponent
        : computeLogarithm(value) / StrictMath.log(2);
  }
}
