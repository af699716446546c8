package io.yardmaster.resultcache.store;

import io.yardmaster.admission.Admission;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.view.ViewChanges;
import io.yardmaster.resultcache.view.ViewDefinition;
import io.yardmaster.resultcache.view.ViewState;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Applies deltas to states in bounded memory and time. A view's joins and expressions can turn a
 * few changed rows into any amount of work. Thread-safe.
 */
final class StateAdvancer {
  /** For an advance on a thread without a request, which would otherwise be its limit. */
  private static final Duration BACKGROUND_TIMEOUT = Duration.ofSeconds(10);

  private final Admission admission;
  private final long maxAdvanceBytes;
  private final MemoryPool sharedMemory;

  StateAdvancer(Admission admission) {
    this.admission = admission;
    maxAdvanceBytes = admission.getSystemMemoryBytes() / 16;
    sharedMemory = new MemoryPool("totalAdvanceBytes", 3 * maxAdvanceBytes);
  }

  /** See {@link ViewState#advance}. Also throws at either limit. */
  @Nullable ViewState advanceState(ViewState state, List<Delta> deltas) {
    return RequestControl.findCurrent()
        .orElseGet(this::createControl)
        .<@Nullable ViewState, RuntimeException>callAsCurrent(
            () ->
                state.advance(
                    listBatches(deltas, Delta::removed),
                    listBatches(deltas, Delta::added),
                    createMemory()));
  }

  /** The first half of {@link #advanceState}, which needs no state and is part of no request. */
  @Nullable ViewChanges evaluateDeltas(ViewDefinition view, List<Delta> deltas) {
    return createControl()
        .<@Nullable ViewChanges, RuntimeException>callAsCurrent(
            () ->
                ViewChanges.evaluate(
                    view,
                    listBatches(deltas, Delta::removed),
                    listBatches(deltas, Delta::added),
                    createMemory()));
  }

  /** The second half. */
  @Nullable ViewState applyChanges(ViewState state, ViewChanges changes) {
    return createControl()
        .<@Nullable ViewState, RuntimeException>callAsCurrent(() -> state.applyChanges(changes));
  }

  private RequestControl createControl() {
    return new RequestControl(admission, "result_cache", BACKGROUND_TIMEOUT);
  }

  private MemoryPool createMemory() {
    return sharedMemory.createChild("maxAdvanceBytes", maxAdvanceBytes);
  }

  private static List<Batch> listBatches(List<Delta> deltas, Function<Delta, Batch> selector) {
    return deltas.stream().map(selector).filter(rows -> rows.getRowCount() > 0).toList();
  }
}
