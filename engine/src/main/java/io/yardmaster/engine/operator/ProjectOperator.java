package io.yardmaster.engine.operator;

import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.expression.Expr.Call;
import io.yardmaster.engine.expression.ExpressionCompiler;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorTooLargeException;
import io.yardmaster.protocol.DataType;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Computes expressions. It returns smaller batches if they produce long strings. */
public final class ProjectOperator implements Operator {
  /** Bounds the memory of a batch that has thousands of columns. */
  private static final int MAX_VALUE_COUNT = 1 << 19;

  private final Operator input;

  private final List<DataType> types;
  private final List<Evaluator> evaluators = new ArrayList<>();
  private final List<Evaluator> calls = new ArrayList<>();

  /** Each expression's index in {@link #calls}, or -1 if it is not a call. */
  private final int[] callIndexes;

  private Batch current = Batch.of(0);
  private int nextRow;
  private int maxRowCount;

  public ProjectOperator(Operator input, List<Expr> expressions, ExpressionCompiler compiler) {
    this.input = input;
    callIndexes = new int[expressions.size()];
    types = Expr.getTypes(expressions);
    for (Expr expression : expressions) {
      callIndexes[evaluators.size()] = expression instanceof Call ? calls.size() : -1;
      evaluators.add(compiler.compileBounded(expression, input.getTypes()));
      if (expression instanceof Call) {
        calls.add(evaluators.getLast());
      }
    }
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (nextRow == current.getRowCount()) {
      Batch batch = input.readBatch();
      if (batch == null) {
        return null;
      }
      current = batch;
      nextRow = 0;
      maxRowCount = Math.ceilDiv(MAX_VALUE_COUNT, types.size() + 1);
    }
    while (true) {
      int rowCount = Math.min(maxRowCount, current.getRowCount() - nextRow);
      try {
        Batch result = project(current.slice(nextRow, nextRow + rowCount));
        nextRow += rowCount;
        return result;
      } catch (VectorTooLargeException e) {
        if (rowCount <= 1) {
          throw e;
        }
        maxRowCount = rowCount / 2;
      }
    }
  }

  @Override
  public void close() {
    input.close();
  }

  /** Evaluates calls at once, because they can fail, and the other expressions on first use. */
  private Batch project(Batch batch) {
    Vector[] results = Evaluator.evaluateAll(calls, batch);
    return Batch.createLazy(
        batch.getRowCount(),
        types.size(),
        index ->
            callIndexes[index] >= 0
                ? results[callIndexes[index]]
                : evaluators.get(index).evaluate(batch));
  }
}
