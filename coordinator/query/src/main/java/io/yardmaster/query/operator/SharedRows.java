package io.yardmaster.query.operator;

import com.google.common.collect.AbstractIterator;
import io.yardmaster.engine.operator.Operator;
import io.yardmaster.engine.operator.ValuesOperator;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.planner.plan.LogicalPlan;
import io.yardmaster.query.spill.RowStore;
import io.yardmaster.query.spill.Workspace;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link LogicalPlan.Shared}. The first read stores all of them, in a spill file if
 * they are many, and each reader then has its own position. Confined to the query's thread.
 */
public final class SharedRows implements AutoCloseable {
  /** The rows are kept until the query ends, beside the buffers of all other operators. */
  private static final int STORES_PER_BUFFER = 4;

  private final Operator input;
  private final Workspace workspace;
  private final RowStore store;
  private boolean isComplete;

  SharedRows(Operator input, Workspace workspace) {
    this.input = input;
    this.workspace = workspace;
    this.store =
        new RowStore(workspace, input.getTypes(), workspace.getBufferBytes() / STORES_PER_BUFFER);
  }

  public Operator createReader() {
    return new ValuesOperator(
        store.getTypes(),
        new AbstractIterator<>() {
          private int nextRow;

          @Override
          protected @Nullable Batch computeNext() {
            storeInput();
            if (nextRow == store.getRowCount()) {
              return endOfData();
            }
            RowStore.Page page = store.getPage(nextRow);
            int start = nextRow;
            nextRow = Math.min(page.getEnd(), start + Batch.TARGET_ROW_COUNT);
            return page.rows().slice(start - page.start(), nextRow - page.start());
          }
        });
  }

  @Override
  public void close() {
    workspace.close();
    input.close();
  }

  private void storeInput() {
    if (!isComplete) {
      WorkspaceOperator.iterateRows(input).forEachRemaining(store::addBatch);
      isComplete = true;
    }
  }
}
