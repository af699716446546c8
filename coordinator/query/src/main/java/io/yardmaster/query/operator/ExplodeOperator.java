package io.yardmaster.query.operator;

import com.google.common.base.Splitter;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.engine.vector.VectorBuilder;
import io.yardmaster.planner.expression.JsonDocuments;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.protocol.DataType;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Runs {@link LogicalPlan.Explode}. A long list continues in the next batch. */
final class ExplodeOperator implements Operator {
  private final LogicalPlan.Explode plan;
  private final Operator input;
  private final Runnable cancellationCheck;
  private final List<DataType> types;
  private final int elementIndex;
  private Batch batch = Batch.of(0);
  private int nextRow;

  /** What is left of the list of the row before {@link #nextRow}. */
  private Iterator<?> elements = Collections.emptyIterator();

  ExplodeOperator(LogicalPlan.Explode plan, Operator input, Runnable cancellationCheck) {
    this.plan = plan;
    this.input = input;
    this.cancellationCheck = cancellationCheck;
    types = plan.types();
    elementIndex = types.size() - 1;
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (isBatchExhausted()) {
      Batch nextBatch = input.readBatch();
      if (nextBatch == null) {
        return null;
      }
      batch = nextBatch;
      nextRow = 0;
    }
    IntArrayList rows = new IntArrayList();
    VectorBuilder values = new VectorBuilder(types.getLast(), batch.getRowCount());
    while (!isBatchExhausted()
        && rows.size() < Batch.TARGET_ROW_COUNT
        && values.getRetainedBytes() < Types.MAX_STRING_BYTES) {
      if (elements.hasNext()) {
        rows.add(nextRow - 1);
        values.appendObject(elements.next());
      } else {
        startList(nextRow++);
      }
    }
    return Batch.createLazy(batch.getRowCount(), elementIndex, batch::getColumn)
        .selectRows(rows.elements(), rows.size())
        .appendColumns(Batch.of(rows.size(), values.build()));
  }

  @Override
  public void close() {
    input.close();
  }

  private boolean isBatchExhausted() {
    return nextRow == batch.getRowCount() && !elements.hasNext();
  }

  private void startList(int row) {
    cancellationCheck.run(); // Parsing a long document can yield no element.
    elements = generateElements(row);
    if (plan.outer() && !elements.hasNext()) {
      elements = Collections.singleton(null).iterator();
    }
  }

  private Iterator<?> generateElements(int row) {
    Vector first = batch.getColumn(elementIndex);
    Vector last = batch.getColumn(batch.getColumnCount() - 1);
    if (first.isNull(row) || last.isNull(row)) {
      return Collections.emptyIterator();
    }
    return switch (plan.generator()) {
      case NUMBERS -> LongStream.range(0, first.getLong(row)).iterator();
      case SPLIT -> Splitter.on(last.getString(row)).split(first.getString(row)).iterator();
      case JSON_ARRAY -> JsonDocuments.iterateElements(first.getString(row));
    };
  }
}
