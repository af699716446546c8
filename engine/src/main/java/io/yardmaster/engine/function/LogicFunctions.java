package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofNullableRows;
import static io.yardmaster.engine.expression.Parameter.ANY;
import static io.yardmaster.engine.expression.Parameter.BOOLEAN;

import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import java.util.Arrays;
import java.util.List;

/** Three-valued logic and the tests for NULL. */
final class LogicFunctions {
  private static final Vector TRUTH_VALUES = Vector.of(Types.BOOLEAN, false, true);

  private LogicFunctions() {}

  static void register(FunctionList functions) {
    Signature booleans = Signature.of(BOOLEAN).withRepeated(BOOLEAN);
    functions.add(
        "and",
        booleans,
        Types.BOOLEAN,
        (_, arguments) -> batch -> combine(arguments, batch, /* decisiveValue= */ 0));
    functions.add(
        "or",
        booleans,
        Types.BOOLEAN,
        (_, arguments) -> batch -> combine(arguments, batch, /* decisiveValue= */ 1));
    functions.add(
        "not", Signature.of(BOOLEAN), Types.BOOLEAN, SlotKernels.ofSlots(value -> value ^ 1));
    functions.add(
        "xor",
        Signature.of(BOOLEAN, BOOLEAN),
        Types.BOOLEAN,
        SlotKernels.ofSlotPairs((left, right) -> left ^ right));
    functions.add(
        "is_null",
        Signature.of(ANY),
        Types.BOOLEAN,
        ofNullableRows((arguments, row, output) -> output.appendBoolean(arguments[0].isNull(row))));
    functions.add(
        "is_not_null",
        Signature.of(ANY),
        Types.BOOLEAN,
        ofNullableRows(
            (arguments, row, output) -> output.appendBoolean(!arguments[0].isNull(row))));
  }

  /**
   * Returns {@code decisiveValue} if any argument has it, else NULL if any is NULL, else its
   * negation.
   */
  private static Vector combine(List<Evaluator> arguments, Batch batch, int decisiveValue) {
    int[] results = new int[batch.getRowCount()];
    Arrays.fill(results, 1 - decisiveValue);
    for (Evaluator argument : arguments) {
      Vector values = argument.evaluate(batch);
      for (int row = 0; row < results.length; row++) {
        if (values.isNull(row)) {
          results[row] = results[row] == decisiveValue ? decisiveValue : -1;
        } else if (values.getLong(row) == decisiveValue) {
          results[row] = decisiveValue;
        }
      }
    }
    return TRUTH_VALUES.selectOrNull(results, results.length);
  }
}
