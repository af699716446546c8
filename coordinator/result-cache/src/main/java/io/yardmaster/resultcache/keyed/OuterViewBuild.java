package io.yardmaster.resultcache.keyed;

import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.resultcache.view.InputRowsBuilder;
import io.yardmaster.resultcache.view.ViewDefinition;
import io.yardmaster.resultcache.view.ViewState;
import java.util.List;

/**
 * Computes the states of outer views in one pass over the arrangements, in steps that threads may
 * take in any order. It calls no storage node.
 */
public final class OuterViewBuild {
  /** The failure of a build whose views have too many groups. */
  public static final class OversizedViewException extends RuntimeException {
    private static final long serialVersionUID = 1;

    OversizedViewException(long byteCount) {
      super("The outer views of a keyed view need byteCount=%d".formatted(byteCount));
    }
  }

  private static final int WORKING_BYTES_PER_STEP = 2 << 20;

  private final KeyedInputs inputs;
  private final List<ViewDefinition> views;
  private final List<InputRowsBuilder> builders;
  private final MemoryPool memory;
  private final long maxBuilderBytes;
  private final int prefixBits;

  public OuterViewBuild(
      KeyedInputs inputs, List<ViewDefinition> views, MemoryPool memory, long maxBuilderBytes) {
    this.maxBuilderBytes = maxBuilderBytes;
    this.inputs = inputs;
    this.views = views;
    this.builders = views.stream().map(InputRowsBuilder::new).toList();
    this.memory = memory;
    prefixBits =
        KeySet.computePrefixBits(inputs.estimateSharedWorkingBytes(), WORKING_BYTES_PER_STEP);
  }

  public int getStepCount() {
    return views.isEmpty() ? 0 : 1 << prefixBits;
  }

  public void runStep(int step) {
    addKeys(KeySet.ofPrefix(step, prefixBits));
  }

  public long getRetainedBytes() {
    return builders.stream().mapToLong(InputRowsBuilder::getRetainedBytes).sum();
  }

  /** Requires that all steps have run. */
  public List<ViewState> finishStates() {
    return builders.stream().map(InputRowsBuilder::finishState).toList();
  }

  void addKeys(KeySet keys) {
    try (KeyedEvaluator evaluator = new KeyedEvaluator(inputs, memory)) {
      List<Batch> rows = evaluator.evaluateKeys(keys);
      for (int index = 0; index < views.size(); index++) {
        builders.get(index).addRows(KeyedState.selectViewColumns(rows, views.get(index)), memory);
      }
    }
    long byteCount = getRetainedBytes();
    if (byteCount > maxBuilderBytes) {
      throw new OversizedViewException(byteCount);
    }
  }
}
