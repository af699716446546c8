package io.yardmaster.query.operator;

import com.google.common.collect.AbstractIterator;
import com.google.common.collect.Iterators;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.spill.Workspace;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** An operator that may spill. It starts at its first read, and frees everything when it closes. */
final class WorkspaceOperator implements Operator {
  private final List<Runnable> closeActions;
  private final List<DataType> types;
  private final Workspace workspace;
  private final Supplier<Iterator<Batch>> algorithm;
  private @Nullable Iterator<Batch> output;

  /**
   * {@code closeActions} free what {@code algorithm} uses besides the workspace, such as its
   * inputs.
   */
  WorkspaceOperator(
      List<Runnable> closeActions,
      List<DataType> types,
      Workspace workspace,
      Supplier<Iterator<Batch>> algorithm) {
    this.closeActions = closeActions;
    this.types = types;
    this.workspace = workspace;
    this.algorithm = algorithm;
  }

  /** Returns the batches of {@code input} that are not empty. */
  static Iterator<Batch> iterateRows(Operator input) {
    return Iterators.filter(iterateBatches(input), batch -> batch.getRowCount() > 0);
  }

  /** Returns all batches of {@code operator}, and closes it after the last. */
  static Iterator<Batch> iterateBatches(Operator operator) {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Batch computeNext() {
        Batch batch = operator.readBatch();
        if (batch != null) {
          return batch;
        }
        operator.close();
        return endOfData();
      }
    };
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (output == null) {
      output = algorithm.get();
    }
    return output.hasNext() ? output.next() : null;
  }

  @Override
  public void close() {
    output = Collections.emptyIterator();
    workspace.close();
    closeActions.forEach(Runnable::run);
  }
}
