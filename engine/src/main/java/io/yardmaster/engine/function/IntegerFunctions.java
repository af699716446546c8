package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofRows;
import static io.yardmaster.engine.expression.Parameter.INTEGER;

import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Types;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Arithmetic and bit operations on integers. */
final class IntegerFunctions {
  private static final Signature UNARY = Signature.of(INTEGER);
  private static final Signature BINARY = Signature.of(INTEGER, INTEGER);

  private IntegerFunctions() {}

  static void register(FunctionList functions) {
    addBinary(functions, "add", Math::addExact);
    addBinary(functions, "subtract", Math::subtractExact);
    addBinary(functions, "multiply", Math::multiplyExact);
    addDivision(functions, "int_divide", Math::divideExact);
    addDivision(functions, "modulo", (dividend, divisor) -> dividend % divisor);
    addUnary(functions, "negate", Types.BIGINT, Math::negateExact);
    addUnary(functions, "abs", Types.BIGINT, Math::absExact);
    addUnary(functions, "ceil", Types.BIGINT, value -> value);
    addUnary(functions, "floor", Types.BIGINT, value -> value);
    addUnary(functions, "sign", Types.INT, Long::signum);
    addRounding(functions, "round", RoundingMode.HALF_UP);
    addRounding(functions, "truncate", RoundingMode.DOWN);

    addBinary(functions, "bit_and", (left, right) -> left & right);
    addBinary(functions, "bit_or", (left, right) -> left | right);
    addBinary(functions, "bit_xor", (left, right) -> left ^ right);
    addBinary(
        functions,
        "shift_left",
        (value, distance) -> isShiftDistance(distance) ? value << distance : 0);
    addBinary(
        functions,
        "shift_right",
        (value, distance) -> isShiftDistance(distance) ? value >>> distance : 0);
    addUnary(functions, "bit_not", Types.BIGINT, value -> ~value);
    addUnary(functions, "bit_count", Types.INT, Long::bitCount);
    addUnary(functions, "leading_zeros", Types.INT, Long::numberOfLeadingZeros);
  }

  private static void addUnary(
      FunctionList functions, String name, DataType resultType, LongUnaryOperator operation) {
    functions.add(name, UNARY, resultType, SlotKernels.ofSlots(operation));
  }

  private static void addBinary(FunctionList functions, String name, LongBinaryOperator operation) {
    functions.add(name, BINARY, Types.BIGINT, SlotKernels.ofSlotPairs(operation));
  }

  private static void addDivision(
      FunctionList functions, String name, LongBinaryOperator operation) {
    functions.add(
        name,
        BINARY,
        Types.BIGINT,
        ofRows(
            (arguments, row, output) -> {
              long divisor = arguments[1].getLong(row);
              if (divisor == 0) {
                output.appendNull();
              } else {
                output.appendLong(operation.applyAsLong(arguments[0].getLong(row), divisor));
              }
            }));
  }

  private static void addRounding(FunctionList functions, String name, RoundingMode mode) {
    functions.add(
        name,
        UNARY.withOptional(INTEGER),
        Types.BIGINT,
        ofRows(
            (arguments, row, output) -> {
              BigDecimal value = arguments[0].getDecimal(row);
              output.appendLong(
                  DecimalFunctions.roundToDigits(value, arguments, row, mode).longValueExact());
            }));
  }

  private static boolean isShiftDistance(long distance) {
    return distance >= 0 && distance < Long.SIZE;
  }
}
