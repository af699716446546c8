package io.yardmaster.resultcache.store;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableList;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.yardmaster.admission.Admission;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.EventLoop;
import io.yardmaster.common.Settings;
import io.yardmaster.engine.type.Types;
import io.yardmaster.engine.vector.Batch;
import io.yardmaster.engine.vector.Vector;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.view.ViewInput;
import io.yardmaster.resultcache.view.ViewLookup;
import io.yardmaster.resultcache.view.ViewPlanner;
import io.yardmaster.resultcache.view.ViewState;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class StateAdvancerTest {
  private static final long HEAP_BYTES = 256 << 20;
  private static final ImmutableList<Column> COLUMNS =
      ImmutableList.of(
          Column.newBuilder().setColumnId(0).setType(Types.BIGINT).build(),
          Column.newBuilder().setColumnId(1).setType(Types.STRING).build());

  /** Advances by {@code step} whenever it is read. */
  private record SteppingClock(AtomicLong nanos, Duration step) implements EventLoop {
    @Override
    public long nanoTime() {
      return nanos.addAndGet(step.toNanos());
    }

    @Override
    public long currentTimeMillis() {
      return 0;
    }

    @Override
    public void execute(Runnable task) {
      task.run();
    }

    @Override
    public EventLoop.Cancellable schedule(Duration delay, Runnable task) {
      return () -> {};
    }
  }

  private final ViewInput input = ViewInput.ofScan(COLUMNS);
  private final ViewLookup lookup =
      ViewPlanner.forAggregate(
              input, input.selectOutputs(List.of(0, 1)), List.of(), /* isAppendOnly= */ true)
          .listCandidates(List.of(), List.of())
          .getFirst();
  private final ViewState emptyState = lookup.getViews().getFirst().createBuilder().finish();

  @Test
  void advanceWithoutRequestHasTimeout() {
    StateAdvancer advancer = createAdvancer(Duration.ofMinutes(1));

    assertThatThrownBy(() -> advancer.advanceState(emptyState, createDeltas(0, 10)))
        .hasFieldOrPropertyWithValue("code", ErrorCode.TIMEOUT);
  }

  @Test
  void memoryOfAdvanceDependsOnHeap() {
    StateAdvancer advancer = createAdvancer(Duration.ZERO);

    assertThatThrownBy(() -> advancer.advanceState(emptyState, createDeltas(0, 10_000)))
        .hasMessageContaining("maxAdvanceBytes");
  }

  @Test
  void answerReservesStringsThatStateStoresOnce() {
    StateAdvancer advancer = createAdvancer(Duration.ZERO);
    ViewState state = emptyState;
    for (int start = 0; start < 10_000; start += 500) {
      state = requireNonNull(advancer.advanceState(state, createDeltas(start, 500)));
    }
    AtomicLong reservedBytes = new AtomicLong();

    var _ = lookup.computeAnswer(List.of(state), reservedBytes::addAndGet);

    assertThat(state.getRetainedBytes()).isLessThan(200_000);
    assertThat(reservedBytes).hasValueGreaterThan(10_000_000);
  }

  private static StateAdvancer createAdvancer(Duration clockStep) {
    return new StateAdvancer(
        new Admission(
            Settings.DEFAULTS,
            new SimpleMeterRegistry(),
            new SteppingClock(new AtomicLong(), clockStep),
            HEAP_BYTES));
  }

  /** The rows have consecutive ids, and the same string of 1,000 bytes. */
  private static List<Delta> createDeltas(long firstId, int rowCount) {
    Batch rows =
        Batch.of(
            rowCount,
            Vector.wrap(Types.BIGINT, LongStream.range(firstId, firstId + rowCount).toArray()),
            Vector.of(Types.STRING, "x".repeat(1_000)).repeat(0, rowCount));
    return List.of(new Delta(/* version= */ 2, /* txnId= */ 1, rows.slice(0, 0), rows));
  }
}
