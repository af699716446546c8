package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofNullableRows;
import static io.yardmaster.engine.expression.Implementation.ofRows;
import static io.yardmaster.engine.expression.Implementation.ofVectors;
import static io.yardmaster.engine.expression.Parameter.T;

import io.yardmaster.engine.expression.Implementation;
import io.yardmaster.engine.expression.ResultRule;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import java.util.function.IntPredicate;

/** Comparisons, IN, and the functions that choose an argument by comparing. */
final class ComparisonFunctions {
  private ComparisonFunctions() {}

  static void register(FunctionList functions) {
    addComparison(functions, "equal", comparison -> comparison == 0);
    addComparison(functions, "not_equal", comparison -> comparison != 0);
    addComparison(functions, "less", comparison -> comparison < 0);
    addComparison(functions, "less_or_equal", comparison -> comparison <= 0);
    addComparison(functions, "greater", comparison -> comparison > 0);
    addComparison(functions, "greater_or_equal", comparison -> comparison >= 0);
    functions.add(
        "null_safe_equal",
        Signature.of(T, T),
        Types.BOOLEAN,
        ofNullableRows(
            (arguments, row, output) ->
                output.appendBoolean(arguments[0].isEqual(row, arguments[1], row))));
    functions.add("in", Signature.of(T, T).withRepeated(T), Types.BOOLEAN, InEvaluator::new);
    functions.add(
        "nullif",
        Signature.of(T, T),
        ResultRule.ofArgument(0),
        ofNullableRows(ComparisonFunctions::appendUnlessEqual));
    addExtremum(functions, "greatest", comparison -> comparison > 0);
    addExtremum(functions, "least", comparison -> comparison < 0);
  }

  private static void addComparison(FunctionList functions, String name, IntPredicate test) {
    Comparison comparison =
        new Comparison(test.test(-1) ? 1 : 0, test.test(0) ? 1 : 0, test.test(1) ? 1 : 0);
    functions.add(name, Signature.of(T, T), Types.BOOLEAN, ofVectors(comparison));
  }

  private static void addExtremum(FunctionList functions, String name, IntPredicate isBetter) {
    functions.add(
        name,
        Signature.of(T).withRepeated(T),
        ResultRule.ofArgument(0),
        ofRows(
            (arguments, row, output) -> {
              Vector best = arguments[0];
              for (Vector argument : arguments) {
                best = isBetter.test(argument.compareValues(row, best, row)) ? argument : best;
              }
              output.appendFrom(best, row);
            }));
  }

  private static void appendUnlessEqual(Vector[] arguments, int row, VectorBuilder output) {
    if (arguments[0].isEqual(row, arguments[1], row)) {
      output.appendNull();
    } else {
      output.appendFrom(arguments[0], row);
    }
  }

  /** An operator as its result for each of the three outcomes, so that one loop serves all six. */
  private record Comparison(long ifLess, long ifEqual, long ifGreater)
      implements Implementation.VectorKernel {
    @Override
    public Vector apply(Vector[] arguments, DataType resultType) {
      Vector left = arguments[0];
      Vector right = arguments[1];
      long[] results = new long[left.size()];
      if (left.hasIntegerSlots() && right.hasIntegerSlots()) {
        compareSlots(left.getSlots(), right.getSlots(), results);
      } else if (ifLess == ifGreater) {
        for (int row = 0; row < results.length; row++) {
          results[row] = left.isEqual(row, right, row) ? ifEqual : ifLess;
        }
      } else {
        for (int row = 0; row < results.length; row++) {
          int comparison = left.compareValues(row, right, row);
          results[row] = comparison == 0 ? ifEqual : comparison < 0 ? ifLess : ifGreater;
        }
      }
      return Vector.wrap(resultType, results);
    }

    /** Chooses between constants only, which both JIT compilers do without a branch. */
    private void compareSlots(long[] left, long[] right, long[] results) {
      for (int row = 0; row < results.length; row++) {
        int isLess = left[row] < right[row] ? 1 : 0;
        int isGreater = left[row] > right[row] ? 1 : 0;
        results[row] =
            (isLess & ifLess) | (isGreater & ifGreater) | (~(isLess | isGreater) & ifEqual);
      }
    }
  }
}
