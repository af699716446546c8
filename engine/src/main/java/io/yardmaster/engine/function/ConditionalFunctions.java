package io.yardmaster.engine.function;

import static io.yardmaster.engine.expression.Implementation.ofNullableRows;
import static io.yardmaster.engine.expression.Parameter.BOOLEAN;
import static io.yardmaster.engine.expression.Parameter.STRING;
import static io.yardmaster.engine.expression.Parameter.T;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Implementation;
import io.yardmaster.engine.expression.ResultRule;
import io.yardmaster.engine.expression.Signature;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.protocol.DataType;
import java.util.List;
import java.util.function.IntPredicate;

/** The functions that evaluate an argument only for the rows that reach it, and raise_error. */
final class ConditionalFunctions {
  private ConditionalFunctions() {}

  static void register(FunctionList functions) {
    Implementation lazyCase =
        (call, arguments) ->
            batch -> evaluateCase(arguments, new BranchResults(call.type(), batch));
    functions.add(
        "case",
        Signature.of(BOOLEAN, T).withRepeated(BOOLEAN, T).withTrailing(T),
        ResultRule.ofArgument(1),
        lazyCase);
    functions.add("if", Signature.of(BOOLEAN, T, T), ResultRule.ofArgument(1), lazyCase);

    Implementation coalesce =
        (call, arguments) ->
            batch -> evaluateCoalesce(arguments, new BranchResults(call.type(), batch));
    functions.add("coalesce", Signature.of(T).withRepeated(T), ResultRule.ofArgument(0), coalesce);
    functions.add("ifnull", Signature.of(T, T), ResultRule.ofArgument(0), coalesce);

    functions.add(
        "raise_error",
        Signature.of(STRING),
        new ResultRule.Declared(),
        ofNullableRows(
            (arguments, row, _) -> {
              throw EngineException.evaluationError(arguments[0].getString(row));
            }));
  }

  private static Vector evaluateCase(List<Evaluator> arguments, BranchResults results) {
    for (int index = 0; index + 1 < arguments.size(); index += 2) {
      Batch pending = results.getPendingRows();
      Vector condition = arguments.get(index).evaluate(pending);
      results.resolveRows(
          condition::getBoolean,
          arguments.get(index + 1).evaluate(pending.retainRows(condition::getBoolean)));
    }
    return results.finish(arguments.getLast().evaluate(results.getPendingRows()));
  }

  private static Vector evaluateCoalesce(List<Evaluator> arguments, BranchResults results) {
    for (int index = 0; index + 1 < arguments.size(); index++) {
      Vector values = arguments.get(index).evaluate(results.getPendingRows());
      IntPredicate hasValue = row -> !values.isNull(row);
      results.resolveRows(
          hasValue, Batch.of(values.size(), values).retainRows(hasValue).getColumn(0));
    }
    return results.finish(arguments.getLast().evaluate(results.getPendingRows()));
  }

  /** Collects the values that each branch computes for its rows, and restores the row order. */
  private static final class BranchResults {
    private final Batch batch;
    private final VectorBuilder values;
    private final int[] valueIndexes;
    private int[] pendingRows;

    BranchResults(DataType type, Batch batch) {
      this.batch = batch;
      values = VectorBuilder.createBounded(type, 0);
      valueIndexes = new int[batch.getRowCount()];
      pendingRows = Batch.createRowRange(0, batch.getRowCount());
    }

    Batch getPendingRows() {
      return batch.retainRows(pendingRows, pendingRows.length);
    }

    /** Assigns {@code branchValues}, in order, to the pending rows whose index is selected. */
    void resolveRows(IntPredicate isSelected, Vector branchValues) {
      int valueIndex = values.size();
      int[] remainingRows = new int[pendingRows.length - branchValues.size()];
      int remainingCount = 0;
      for (int index = 0; index < pendingRows.length; index++) {
        if (isSelected.test(index)) {
          valueIndexes[pendingRows[index]] = valueIndex++;
        } else {
          remainingRows[remainingCount++] = pendingRows[index];
        }
      }
      values.appendAll(branchValues);
      pendingRows = remainingRows;
    }

    Vector finish(Vector lastBranchValues) {
      if (values.size() == 0) {
        return lastBranchValues;
      }
      resolveRows(_ -> true, lastBranchValues);
      return values.build().select(valueIndexes, valueIndexes.length);
    }
  }
}
