package io.yardmaster.resultcache.view;

import static io.yardmaster.planner.expression.Expressions.createCall;
import static io.yardmaster.planner.expression.Expressions.createConstant;

import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.type.Types;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;

/**
 * Writes a DOUBLE exactly as integers, using only the functions of storage nodes.
 *
 * <p>Values of similar magnitude share a <i>bin</i>. Within a bin, each value is an integer of at
 * most 96 bits times the bin's power of two, and that integer has three <i>digits</i> of 32 bits.
 * Digits can be summed and subtracted without rounding. Each non-finite value has a bin of its own.
 */
final class FixedPoint {
  static final int DIGIT_COUNT = 3;

  private static final int DIGIT_BITS = 32;
  private static final int EXPONENTS_PER_BIN = 40;

  /** Bin 0 starts at 2 to this power, and so has the magnitudes from 0.001 to a billion. */
  private static final int FIRST_EXPONENT = -10;

  /**
   * The last bit of a value in bin 0 is worth at least 2 to this power. That leaves room for a
   * logarithm that has rounded across the bin's bound, and is even, so a scale is a square.
   */
  private static final int UNIT_EXPONENT = FIRST_EXPONENT - 54;

  private static final long POSITIVE_INFINITY_BIN = 100;
  private static final long NEGATIVE_INFINITY_BIN = 101;
  private static final long NAN_BIN = 102;

  /** More than a DOUBLE's precision, with a rounding bit and a sticky bit. */
  private static final int ROUNDED_BITS = 62;

  private FixedPoint() {}

  /** Returns the bin of the DOUBLE {@code value}, which is NULL for NULL. */
  static Expr createBin(Expr value) {
    return createCall(
        "case",
        isInFirstBin(value),
        createBinConstant(0),
        createCall("equal", value, createConstant(Double.POSITIVE_INFINITY)),
        createBinConstant(POSITIVE_INFINITY_BIN),
        createCall("equal", value, createConstant(Double.NEGATIVE_INFINITY)),
        createBinConstant(NEGATIVE_INFINITY_BIN),
        createCall("equal", value, createConstant(Double.NaN)),
        createBinConstant(NAN_BIN),
        computeBin(value).castTo(Types.BIGINT));
  }

  /** Returns the digits from the lowest, which are NULL unless {@code value} is finite. */
  static List<Expr> createDigits(Expr value) {
    // The scale of the smallest values exceeds the range of DOUBLE, but its square root does not.
    Expr scaleRoot =
        createCall(
            "pow",
            createConstant(2.0),
            createCall(
                "subtract",
                createConstant(-UNIT_EXPONENT / 2.0),
                multiply(computeBin(value), createConstant(EXPONENTS_PER_BIN / 2.0))));
    Expr integer =
        createCall(
            "if",
            isInFirstBin(value),
            multiply(value, createPowerOfTwo(-UNIT_EXPONENT)),
            multiply(multiply(value, scaleRoot), scaleRoot));
    List<Expr> digits = new ArrayList<>();
    for (int digit = 0; digit < DIGIT_COUNT - 1; digit++) {
      Expr higherDigits = multiply(shiftRight(integer, digit + 1), createPowerOfTwo(DIGIT_BITS));
      digits.add(
          createCall("subtract", shiftRight(integer, digit), higherDigits).castTo(Types.BIGINT));
    }
    digits.add(shiftRight(integer, DIGIT_COUNT - 1).castTo(Types.BIGINT));
    return digits;
  }

  /** The exact sum of some values. Not thread-safe. */
  static final class Sum {
    /** The finite values add up to this times 2 to the power of {@link #exponent}. */
    private BigInteger significand = BigInteger.ZERO;

    private int exponent;
    private double nonFiniteSum;

    /** Adds one or more values of {@code bin}, whose digits have the sums {@code digitSums}. */
    void addBin(long bin, long[] digitSums) {
      if (bin >= POSITIVE_INFINITY_BIN) {
        nonFiniteSum +=
            bin == NAN_BIN
                ? Double.NaN
                : bin == POSITIVE_INFINITY_BIN
                    ? Double.POSITIVE_INFINITY
                    : Double.NEGATIVE_INFINITY;
        return;
      }
      BigInteger addend = BigInteger.ZERO;
      for (int digit = DIGIT_COUNT - 1; digit >= 0; digit--) {
        addend = addend.shiftLeft(DIGIT_BITS).add(BigInteger.valueOf(digitSums[digit]));
      }
      int binExponent = (int) bin * EXPONENTS_PER_BIN + UNIT_EXPONENT;
      int newExponent = Math.min(exponent, binExponent);
      significand =
          significand
              .shiftLeft(exponent - newExponent)
              .add(addend.shiftLeft(binExponent - newExponent));
      exponent = newExponent;
    }

    /** Returns the nearest DOUBLE. A subnormal sum is exact, so it is not rounded twice. */
    double roundToDouble() {
      if (!Double.isFinite(nonFiniteSum)) {
        return nonFiniteSum;
      }
      BigInteger magnitude = significand.abs();
      int shift = Math.max(0, magnitude.bitLength() - ROUNDED_BITS);
      long stickyBit = shift > 0 && magnitude.getLowestSetBit() < shift ? 1 : 0;
      long highBits = magnitude.shiftRight(shift).longValueExact() | stickyBit;
      return Math.scalb((double) (significand.signum() * highBits), exponent + shift);
    }
  }

  /** Spares common values the logarithm and the power. */
  private static Expr isInFirstBin(Expr value) {
    Expr magnitude = createCall("abs", value);
    return createCall(
        "and",
        createCall("less", magnitude, createPowerOfTwo(FIRST_EXPONENT + EXPONENTS_PER_BIN)),
        createCall(
            "or",
            createCall("greater_or_equal", magnitude, createPowerOfTwo(FIRST_EXPONENT)),
            createCall("equal", magnitude, createConstant(0.0))));
  }

  private static Expr computeBin(Expr value) {
    Expr exponent = createCall("log2", createCall("abs", value));
    return createCall(
        "floor",
        createCall(
            "divide",
            createCall("subtract", exponent, createConstant((double) FIRST_EXPONENT)),
            createConstant((double) EXPONENTS_PER_BIN)));
  }

  private static Expr shiftRight(Expr integer, int digitCount) {
    return createCall("floor", multiply(integer, createPowerOfTwo(-DIGIT_BITS * digitCount)));
  }

  private static Expr multiply(Expr left, Expr right) {
    return createCall("multiply", left, right);
  }

  private static Expr createPowerOfTwo(int exponent) {
    return createConstant(Math.scalb(1.0, exponent));
  }

  private static Expr createBinConstant(long bin) {
    return new Expr.Constant(Types.BIGINT, bin);
  }
}
