package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofRows;
import static io.yardmaster.engine.expression.Implementation.ofVectors;
import static io.yardmaster.engine.expression.Implementation.specialize;
import static io.yardmaster.engine.expression.Parameter.DECIMAL;
import static io.yardmaster.engine.expression.Parameter.INTEGER;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.expression.Expr.Constant;
import io.yardmaster.engine.expression.Implementation;
import io.yardmaster.engine.expression.ResultRule;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Decimals;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.math.RoundingMode;
import java.util.List;
import java.util.function.BinaryOperator;
import java.util.function.LongBinaryOperator;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Arithmetic on DECIMAL. Sums, differences and products are first tried in 64 bits, and a batch in
 * which one overflows is computed again with {@link BigDecimal}.
 */
final class DecimalFunctions {
  private static final Signature UNARY = Signature.of(DECIMAL);
  private static final Signature BINARY = Signature.of(DECIMAL, DECIMAL);

  /** MySQL's default div_precision_increment. */
  private static final int QUOTIENT_EXTRA_SCALE = 4;

  private DecimalFunctions() {}

  static void register(FunctionList functions) {
    ResultRule sumType = createRule((left, right) -> createCommonType(left, right, 1));
    functions.add("add", BINARY, sumType, createSum(Math::addExact, BigDecimal::add));
    functions.add(
        "subtract", BINARY, sumType, createSum(Math::subtractExact, BigDecimal::subtract));
    functions.add(
        "multiply",
        BINARY,
        createRule(
            (left, right) ->
                createType(
                    getIntegerDigits(left) + getIntegerDigits(right),
                    left.getScale() + right.getScale())),
        specialize(DecimalFunctions::createProduct));
    functions.add(
        "divide",
        BINARY,
        createRule(
            (left, right) ->
                createType(
                    getIntegerDigits(left) + right.getScale(),
                    left.getScale() + QUOTIENT_EXTRA_SCALE)),
        createDivision(
            (dividend, divisor, type) ->
                fitToType(dividend.divide(divisor, type.getScale(), RoundingMode.HALF_UP), type)));
    functions.add(
        "modulo",
        BINARY,
        createRule((left, right) -> createCommonType(left, right, 0)),
        createDivision((dividend, divisor, type) -> fitToType(dividend.remainder(divisor), type)));
    functions.add(
        "int_divide",
        BINARY,
        Types.BIGINT,
        createDivision(
            (dividend, divisor, _) ->
                dividend.divide(divisor, 0, RoundingMode.DOWN).longValueExact()));

    ResultRule sameType = createRule((type, _) -> type);
    ResultRule integralType = createRule((type, _) -> createType(getIntegerDigits(type) + 1, 0));
    addUnary(functions, "negate", sameType, BigDecimal::negate);
    addUnary(functions, "abs", sameType, BigDecimal::abs);
    addUnary(functions, "ceil", integralType, value -> value.setScale(0, RoundingMode.CEILING));
    addUnary(functions, "floor", integralType, value -> value.setScale(0, RoundingMode.FLOOR));
    addRounding(functions, "round", RoundingMode.HALF_UP);
    addRounding(functions, "truncate", RoundingMode.DOWN);
    functions.add(
        "sign",
        UNARY,
        Types.INT,
        ofRows(
            (arguments, row, output) -> output.appendLong(arguments[0].getDecimal(row).signum())));
  }

  /** Rounds {@code value} to the number of fraction digits in the optional second argument. */
  static BigDecimal roundToDigits(
      BigDecimal value, Vector[] arguments, int row, RoundingMode mode) {
    long digits = arguments.length > 1 ? arguments[1].getLong(row) : 0;
    int scaleThatGivesZero = value.scale() - value.precision() - 1;
    return value.setScale(Math.clamp(digits, scaleThatGivesZero, value.scale()), mode);
  }

  private static Implementation createSum(
      LongBinaryOperator exactOperation, BinaryOperator<BigDecimal> operation) {
    return specialize(
        call -> {
          int leftShift = call.type().getScale() - call.arguments().getFirst().type().getScale();
          int rightShift = call.type().getScale() - call.arguments().getLast().type().getScale();
          if (Math.min(leftShift, rightShift) < 0
              || Math.max(leftShift, rightShift) > Types.MAX_SHORT_DECIMAL_PRECISION) {
            return ofRows(createKernel(operation));
          }
          long leftFactor = Decimals.getPowerOfTen(leftShift);
          long rightFactor = Decimals.getPowerOfTen(rightShift);
          return tryInLongs(
              (left, right) ->
                  exactOperation.applyAsLong(
                      Math.multiplyExact(left, leftFactor), Math.multiplyExact(right, rightFactor)),
              createKernel(operation));
        });
  }

  private static Implementation createProduct(Call call) {
    int exactScale =
        call.arguments().getFirst().type().getScale()
            + call.arguments().getLast().type().getScale();
    Implementation.RowKernel kernel = createKernel(BigDecimal::multiply);
    return call.type().getScale() == exactScale
        ? tryInLongs(Math::multiplyExact, kernel)
        : ofRows(kernel);
  }

  private static Implementation tryInLongs(
      LongBinaryOperator exactOperation, Implementation.RowKernel fallback) {
    return ofVectors(
        (arguments, type) -> {
          Vector results = computeInLongs(arguments[0], arguments[1], type, exactOperation);
          return results != null
              ? results
              : fallback.applyToRows(arguments, arguments[0].size(), type);
        });
  }

  /** Returns null if an operand or a result exceeds 64 bits, or a result exceeds {@code type}. */
  private static @Nullable Vector computeInLongs(
      Vector left, Vector right, DataType type, LongBinaryOperator exactOperation) {
    if (!left.hasIntegerSlots() || !right.hasIntegerSlots()) {
      return null;
    }
    try {
      Vector results = SlotKernels.combineSlots(left, right, type, exactOperation);
      return SlotKernels.isWithinMagnitude(results, Types.getMaxLong(type)) ? results : null;
    } catch (ArithmeticException _) {
      return null;
    }
  }

  private static Implementation.RowKernel createKernel(BinaryOperator<BigDecimal> operation) {
    return (arguments, row, output) ->
        appendResult(
            operation.apply(arguments[0].getDecimal(row), arguments[1].getDecimal(row)), output);
  }

  private interface Division {
    Object divide(BigDecimal dividend, BigDecimal divisor, DataType resultType);
  }

  private static Implementation createDivision(Division division) {
    return ofRows(
        (arguments, row, output) -> {
          BigDecimal divisor = arguments[1].getDecimal(row);
          output.appendObject(
              divisor.signum() == 0
                  ? null
                  : division.divide(arguments[0].getDecimal(row), divisor, output.getType()));
        });
  }

  private static void addUnary(
      FunctionList functions, String name, ResultRule rule, UnaryOperator<BigDecimal> operation) {
    functions.add(
        name,
        UNARY,
        rule,
        ofRows(
            (arguments, row, output) ->
                appendResult(operation.apply(arguments[0].getDecimal(row)), output)));
  }

  private static void addRounding(FunctionList functions, String name, RoundingMode mode) {
    functions.add(
        name,
        UNARY.withOptional(INTEGER),
        new ResultRule.AnyDecimal(DecimalFunctions::inferRoundedType),
        ofRows(
            (arguments, row, output) ->
                appendResult(
                    roundToDigits(arguments[0].getDecimal(row), arguments, row, mode), output)));
  }

  private static void appendResult(BigDecimal result, VectorBuilder output) {
    output.appendDecimal(fitToType(result, output.getType()));
  }

  private static BigDecimal fitToType(BigDecimal result, DataType type) {
    BigDecimal rounded = Decimals.roundToType(result, type);
    if (rounded == null) {
      throw new ArithmeticException("the result is " + result.toPlainString());
    }
    return rounded;
  }

  private static DataType inferRoundedType(List<Expr> arguments) {
    DataType type = arguments.getFirst().type();
    int scale = arguments.size() == 1 ? 0 : type.getScale();
    if (arguments.getLast() instanceof Constant constant
        && constant.value() instanceof Long digits) {
      scale = Math.clamp(digits, 0, scale);
    }
    return createType(getIntegerDigits(type) + 1, scale);
  }

  /** {@code inference} takes the types of the first and last argument. */
  private static ResultRule createRule(BinaryOperator<DataType> inference) {
    return new ResultRule.AnyDecimal(
        arguments -> inference.apply(arguments.getFirst().type(), arguments.getLast().type()));
  }

  private static DataType createCommonType(DataType left, DataType right, int carryDigits) {
    return createType(
        Math.max(getIntegerDigits(left), getIntegerDigits(right)) + carryDigits,
        Math.max(left.getScale(), right.getScale()));
  }

  private static DataType createType(int integerDigits, int scale) {
    return Types.createDecimal(
        Math.min(integerDigits + scale, Types.MAX_DECIMAL_PRECISION),
        Math.min(scale, Types.MAX_DECIMAL_PRECISION));
  }

  private static int getIntegerDigits(DataType type) {
    return type.getPrecision() - type.getScale();
  }
}
