package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofVectors;

import io.yardmaster.engine.expression.Implementation;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.DataType;
import java.util.function.LongBinaryOperator;
import java.util.function.LongUnaryOperator;

/** Applies an operation to the slots of vectors without NULL. */
final class SlotKernels {
  private SlotKernels() {}

  static Implementation ofSlots(LongUnaryOperator operation) {
    return ofVectors((arguments, type) -> mapSlots(arguments[0], type, operation));
  }

  static Implementation ofSlotPairs(LongBinaryOperator operation) {
    return ofVectors(
        (arguments, type) -> combineSlots(arguments[0], arguments[1], type, operation));
  }

  static Vector mapSlots(Vector input, DataType resultType, LongUnaryOperator operation) {
    long[] slots = input.getSlots();
    long[] results = new long[input.size()];
    for (int row = 0; row < results.length; row++) {
      results[row] = operation.applyAsLong(slots[row]);
    }
    return Vector.wrap(resultType, results);
  }

  static Vector combineSlots(
      Vector left, Vector right, DataType resultType, LongBinaryOperator operation) {
    long[] leftSlots = left.getSlots();
    long[] rightSlots = right.getSlots();
    long[] results = new long[left.size()];
    for (int row = 0; row < results.length; row++) {
      results[row] = operation.applyAsLong(leftSlots[row], rightSlots[row]);
    }
    return Vector.wrap(resultType, results);
  }

  static boolean isWithinMagnitude(Vector input, long maxMagnitude) {
    for (int row = 0; row < input.size(); row++) {
      if (input.getLong(row) > maxMagnitude || input.getLong(row) < -maxMagnitude) {
        return false;
      }
    }
    return true;
  }
}
