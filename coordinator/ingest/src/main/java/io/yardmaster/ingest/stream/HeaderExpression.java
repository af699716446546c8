package io.yardmaster.ingest.stream;

import static io.yardmaster.ingest.format.InvalidRowException.abbreviateText;
import static java.util.stream.Collectors.joining;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.expression.Evaluator;
import io.yardmaster.engine.expression.Expr;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.engine.vector.VectorTooLargeException;
import io.yardmaster.ingest.row.RowSelection;
import io.yardmaster.protocol.DataType;
import io.yardmaster.protocol.Status;
import java.util.BitSet;
import java.util.stream.IntStream;

/** A compiled expression of a header. An evaluation error rejects only the row that causes it. */
final class HeaderExpression {
  private final String description;
  private final DataType type;
  private final Evaluator evaluator;
  private final boolean isCopy;
  private final BitSet inputSlots = new BitSet();

  HeaderExpression(String description, Expr expression, Evaluator evaluator) {
    this.description = description;
    type = expression.type();
    this.evaluator = evaluator;
    isCopy = expression instanceof Expr.ColumnReference;
    expression.forEachNode(
        node -> {
          if (node instanceof Expr.ColumnReference reference) {
            inputSlots.set(reference.index());
          }
        });
  }

  /** Returns whether the result is the only input slot, unchanged. */
  boolean isCopy() {
    return isCopy;
  }

  IntStream getInputSlots() {
    return inputSlots.stream();
  }

  /** Returns a value for each row, which is NULL if the row fails. Not thread-safe. */
  Vector evaluateRows(Batch rows, RowSelection selection) {
    return evaluateRange(rows, 0, rows.getRowCount(), selection);
  }

  /** The engine fails a whole batch, so the failing rows are found by bisection. */
  private Vector evaluateRange(Batch rows, int start, int end, RowSelection selection) {
    try {
      return evaluator.evaluate(rows.slice(start, end));
    } catch (EngineException e) {
      if (e.getStatus() != Status.EVALUATION_ERROR || start == end) {
        throw e;
      }
      if (end - start == 1) {
        selection.rejectRow(
            start,
            "the expression for %s cannot convert the value %s: %s"
                .formatted(description, describeInputs(rows, start), e.getMessage()));
        return Vector.of(type, (Object) null);
      }
    }
    int middle = (start + end) >>> 1;
    VectorBuilder values = new VectorBuilder(type, end - start);
    values.appendAll(evaluateRange(rows, start, middle, selection));
    values.appendAll(evaluateRange(rows, middle, end, selection));
    Vector result = values.build();
    if (result.sumStringLengths() > Evaluator.MAX_RESULT_BYTES) {
      throw new VectorTooLargeException(result.sumStringLengths(), Evaluator.MAX_RESULT_BYTES);
    }
    return result;
  }

  private String describeInputs(Batch rows, int row) {
    return abbreviateText(
        getInputSlots()
            .mapToObj(slot -> rows.getColumn(slot).getText(row))
            .map(text -> text == null ? "NULL" : "'" + abbreviateText(text) + "'")
            .collect(joining(", ")));
  }
}
