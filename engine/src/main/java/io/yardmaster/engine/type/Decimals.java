package io.yardmaster.engine.type;

import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Converts between {@link BigDecimal} and the 128-bit unscaled values of DECIMAL. */
public final class Decimals {
  private static final long[] POWERS_OF_TEN =
      LongStream.iterate(1, power -> power * 10)
          .limit(Types.MAX_SHORT_DECIMAL_PRECISION + 1)
          .toArray();

  private Decimals() {}

  /** Returns 10 to the power {@code exponent}, which is 0 to 18. */
  public static long getPowerOfTen(int exponent) {
    return POWERS_OF_TEN[exponent];
  }

  public static BigDecimal toBigDecimal(long highWord, long lowWord, int scale) {
    if (highWord == lowWord >> 63) {
      return BigDecimal.valueOf(lowWord, scale);
    }
    byte[] bytes = ByteBuffer.allocate(16).putLong(highWord).putLong(lowWord).array();
    return new BigDecimal(new BigInteger(bytes), scale);
  }

  /**
   * Rounds half away from zero to the scale of {@code type}; null if that exceeds its precision.
   */
  public static @Nullable BigDecimal roundToType(BigDecimal value, DataType type) {
    BigDecimal rounded = value.setScale(type.getScale(), RoundingMode.HALF_UP);
    return rounded.precision() <= type.getPrecision() ? rounded : null;
  }
}
