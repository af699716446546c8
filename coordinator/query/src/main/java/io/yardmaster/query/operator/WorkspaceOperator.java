package io.yardmaster.query.operator;

import com.google.common.collect.AbstractIterator;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.protocol.DataType;
import io.yardmaster.query.spill.Workspace;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** An operator that may spill. It starts at its first read, and frees everything when it closes. */
final class WorkspaceOperator implements Operator {
  private final Operator input;
  private final List<DataType> types;
  private final Workspace workspace;
  private final UnaryOperator<Iterator<Batch>> algorithm;
  private @Nullable Iterator<Batch> output;

  /** {@code algorithm} maps the input's batches, none of which is empty, to the output's. */
  WorkspaceOperator(
      Operator input,
      List<DataType> types,
      Workspace workspace,
      UnaryOperator<Iterator<Batch>> algorithm) {
    this.input = input;
    this.types = types;
    this.workspace = workspace;
    this.algorithm = algorithm;
  }

  @Override
  public List<DataType> getTypes() {
    return types;
  }

  @Override
  public @Nullable Batch readBatch() {
    if (output == null) {
      output = algorithm.apply(iterateInput());
    }
    return output.hasNext() ? output.next() : null;
  }

  @Override
  public void close() {
    output = Collections.emptyIterator();
    workspace.close();
    input.close();
  }

  private Iterator<Batch> iterateInput() {
    return new AbstractIterator<>() {
      @Override
      protected @Nullable Batch computeNext() {
        Batch batch;
        do {
          batch = input.readBatch();
        } while (batch != null && batch.getRowCount() == 0);
        return batch == null ? endOfData() : batch;
      }
    };
  }
}
