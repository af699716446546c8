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
  private final Operator input;
  private final List<Expr> expressions;
  private final List<DataType> types;
  private final List<Evaluator> evaluators = new ArrayList<>();
  private Batch current = Batch.of(0);
  private int nextRow;
  private int maxRowCount = Integer.MAX_VALUE;

  public ProjectOperator(Operator input, List<Expr> expressions, ExpressionCompiler compiler) {
    this.input = input;
    this.expressions = List.copyOf(expressions);
    types = Expr.getTypes(expressions);
    for (Expr expression : expressions) {
      evaluators.add(compiler.compileBounded(expression, input.getTypes()));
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
      maxRowCount = batch.getRowCount();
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
    @Nullable Vector[] results = new Vector[evaluators.size()];
    for (int index = 0; index < results.length; index++) {
      if (expressions.get(index) instanceof Call) {
        results[index] = evaluators.get(index).evaluate(batch);
      }
    }
    return Batch.createLazy(
        batch.getRowCount(),
        results.length,
        index -> {
          Vector result = results[index];
          return result != null ? result : evaluators.get(index).evaluate(batch);
        });
  }
}
