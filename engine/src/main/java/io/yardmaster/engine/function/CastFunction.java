package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofVectors;
import static io.yardmaster.engine.expression.Parameter.ANY;
import static io.yardmaster.engine.expression.Parameter.TEMPORAL;

import io.yardmaster.engine.expression.Implementation;
import io.yardmaster.engine.expression.ResultRule;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Casts;
import io.yardmaster.engine.type.Dates;
import io.yardmaster.engine.type.Decimals;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Casts vectors. {@link Casts} defines the result; common cases get there without objects. */
final class CastFunction {
  /** Every integer up to this magnitude is exactly a double. */
  private static final long MAX_EXACT_DOUBLE = 1L << 53;

  private CastFunction() {}

  static void register(FunctionList functions) {
    Implementation cast = ofVectors((arguments, target) -> castVector(arguments[0], target));
    functions.add("cast", Signature.of(ANY), new ResultRule.Declared(), cast);
    functions.add("date", Signature.of(TEMPORAL), Types.DATE, cast);
  }

  private static Vector castVector(Vector input, DataType target) {
    Vector result = castSlots(input, target);
    if (result != null) {
      return result;
    }
    VectorBuilder output = VectorBuilder.createBounded(target, input.size());
    for (int row = 0; row < input.size(); row++) {
      output.appendObject(
          Casts.cast(Objects.requireNonNull(input.getObject(row)), input.getType(), target));
    }
    return output.build();
  }

  /** Returns null unless arithmetic on the slots converts every value without rounding twice. */
  private static @Nullable Vector castSlots(Vector input, DataType target) {
    DataType source = input.getType();
    if (source.equals(target) || (Types.isFloatingPoint(source) && target.equals(Types.DOUBLE))) {
      return input.withType(target);
    }
    if (Types.isTemporal(source) && Types.isTemporal(target)) {
      return SlotKernels.mapSlots(
          input,
          target,
          target.equals(Types.DATE) ? Dates::toDays : days -> days * Dates.MICROS_PER_DAY);
    }
    if (!isExactNumber(source)
        || !input.hasIntegerSlots()
        || Math.max(source.getScale(), target.getScale()) > Types.MAX_SHORT_DECIMAL_PRECISION) {
      return null;
    }
    if (target.equals(Types.DOUBLE) && SlotKernels.isWithinMagnitude(input, MAX_EXACT_DOUBLE)) {
      double divisor = (double) Decimals.getPowerOfTen(source.getScale());
      return SlotKernels.mapSlots(
          input, target, slot -> Double.doubleToRawLongBits(slot / divisor));
    }
    if (isExactNumber(target) && target.getScale() >= source.getScale()) {
      long factor = Decimals.getPowerOfTen(target.getScale() - source.getScale());
      if (SlotKernels.isWithinMagnitude(input, Types.getMaxLong(target) / factor)) {
        return factor == 1
            ? input.withType(target)
            : SlotKernels.mapSlots(input, target, slot -> slot * factor);
      }
    }
    return null;
  }

  private static boolean isExactNumber(DataType type) {
    return Types.isInteger(type) || Types.isDecimal(type);
  }
}
