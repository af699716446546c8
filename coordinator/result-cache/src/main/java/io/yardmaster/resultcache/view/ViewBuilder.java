package io.yardmaster.resultcache.view;

import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.vector.Batch;

/**
 * Merges the replies to {@link ViewDefinition#getBuildPlan} as they arrive. Its methods throw
 * {@link EngineException} if a sum overflows. Not thread-safe.
 */
public interface ViewBuilder {
  void addBatch(Batch rows);

  /** Returns the working memory, which may be ten times the size of the finished state. */
  long getRetainedBytes();

  ViewState finish();
}
