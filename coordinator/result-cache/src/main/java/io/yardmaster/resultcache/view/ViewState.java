package io.yardmaster.resultcache.view;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.vector.Batch;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rows of a view at one version of one partition. Immutable. */
public interface ViewState {
  /**
   * Returns the state after a change of the partition, in amortized time proportional to the
   * change. The batches may span several versions, and have {@link ViewDefinition#getInputColumns}.
   *
   * @return null if the view must be built again, because it cannot follow the change
   * @throws EngineException if an expression fails for a row, or a sum overflows
   */
  @Nullable ViewState advance(List<Batch> removedRows, List<Batch> addedRows);

  ViewDefinition getDefinition();

  /** Returns the heap size of the rows, plus an estimate for the definition. */
  long getRetainedBytes();

  /** Returns the number of stored rows, in which a recently changed group counts several times. */
  long getRowCount();

  /** Returns the input of {@link ViewDefinition#decodeState}. It has no checksum. */
  byte[] encode();

  /** Returns whether this and {@code other}, a state of the same view, can stem from equal rows. */
  boolean isConsistentWith(ViewState other);
}
