package io.yardmaster.engine;

import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.type.Values;
import io.yardmaster.engine.vector.ReadableVector;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Draws types and values, with a bias toward the edges of their ranges. */
public final class RandomValues {
  public static final List<DataType> TYPES =
      List.of(
          Types.BOOLEAN,
          Types.TINYINT,
          Types.SMALLINT,
          Types.INT,
          Types.BIGINT,
          Types.FLOAT,
          Types.DOUBLE,
          Types.createDecimal(1, 1),
          Types.createDecimal(9, 2),
          Types.createDecimal(18, 0),
          Types.createDecimal(19, 4),
          Types.createDecimal(38, 2),
          Types.createDecimal(38, 30),
          Types.DATE,
          Types.DATETIME,
          Types.STRING);

  private static final List<Double> DOUBLES =
      List.of(
          0.0,
          -0.0,
          0.5,
          -2.5,
          1.0,
          1e19,
          3e38,
          Double.NaN,
          Double.POSITIVE_INFINITY,
          Double.NEGATIVE_INFINITY);
  private static final List<String> STRINGS =
      List.of(
          "",
          " ",
          "a",
          "né😀",
          "%",
          "\\",
          "(",
          ",",
          "-12",
          "1.5e3",
          "1e9999",
          "2024-02-29",
          "0000-01-01 0:0",
          "%Y-%m-%d",
          "%x%v %a %D %r %f",
          "day",
          "month",
          "week",
          "microsecond",
          "UTC",
          "+18:00",
          "America/New_York",
          "$",
          "$.a[last]",
          "$[*]",
          "[]",
          "[1,\"\\ud800\"]",
          "{\"a\":[1e999999999,{}]}");

  private final Random random;

  public RandomValues(long seed) {
    random = new Random(seed);
  }

  public int drawInteger(int bound) {
    return random.nextInt(bound);
  }

  public <E> E drawElement(List<E> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  public Vector drawVector(DataType type, int size) {
    return Vector.of(type, Stream.generate(() -> drawValue(type)).limit(size).toArray());
  }

  public Object drawValue(DataType type) {
    if (random.nextInt(8) == 0) {
      return null;
    }
    return switch (type.getKind()) {
      case STRING -> drawElement(STRINGS);
      case FLOAT, DOUBLE -> Values.normalize(drawElement(DOUBLES), type);
      case DECIMAL -> {
        BigInteger magnitude =
            new BigInteger(random.nextInt(130), random)
                .min(BigInteger.TEN.pow(type.getPrecision()).subtract(BigInteger.ONE));
        yield new BigDecimal(
            random.nextBoolean() ? magnitude : magnitude.negate(), type.getScale());
      }
      default -> {
        long value =
            drawElement(
                List.of(
                    Long.MIN_VALUE,
                    Long.MAX_VALUE,
                    random.nextLong(-3, 9),
                    random.nextLong() >> random.nextInt(64)));
        yield Values.fromLong(
            Math.clamp(value, Types.getMinLong(type), Types.getMaxLong(type)), type.getKind());
      }
    };
  }

  public static List<Object> listValues(ReadableVector vector) {
    return IntStream.range(0, vector.size()).mapToObj(vector::getObject).toList();
  }
}
