package io.yardmaster.resultcache.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.yardmaster.admission.RequestControl;
import io.yardmaster.admission.Reservation;
import io.yardmaster.common.ErrorCode;
import io.yardmaster.common.YardmasterException;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.view.ViewChanges;
import io.yardmaster.resultcache.view.ViewDefinition;
import io.yardmaster.resultcache.view.ViewState;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Computes the later states of one entry, and charges its account. Thread-safe. */
record EntryAdvancer(
    EntryKey key, EntryServices services, CostAccount account, EntryStatistics statistics) {
  private static final Logger logger = LoggerFactory.getLogger(EntryAdvancer.class);

  /** Bounds the charge for an advance, whose elapsed time may include a pause. */
  private static final long MAX_NANOS_PER_ROW = 5_000;

  /** More rows are worth a thread of their own, beside the query's other partitions. */
  private static final long MAX_INLINE_ROW_COUNT = 16_384;

  private record PendingChanges(ViewChanges changes, long rowCount) {}

  /**
   * Returns {@code base} plus {@code deltas}, or empty if either is or if that fails. The future
   * never fails. The calling thread computes it if both are complete and the deltas are small.
   */
  CompletableFuture<Optional<EntryState>> advanceState(
      ViewDefinition view,
      CompletableFuture<Optional<EntryState>> base,
      CompletableFuture<Optional<List<Delta>>> deltas) {
    if (base.isDone() && base.join().isEmpty()) {
      return completedFuture(Optional.empty());
    }
    Optional<EntryState> state = base.getNow(Optional.empty());
    List<Delta> changedRows = deltas.getNow(Optional.empty()).orElse(null);
    if (state.isPresent()
        && changedRows != null
        && countRows(changedRows) <= MAX_INLINE_ROW_COUNT) {
      try {
        ViewState previous = state.get().getViewState();
        return completedFuture(
            countOutcome(
                runCharged(
                    countRows(changedRows),
                    () -> services.advancer().advanceState(previous, changedRows))));
      } catch (RuntimeException e) {
        // Other queries share the state, so the end of this one must not end the advance.
        if (!hasStoppedCurrentRequest(e)) {
          return completedFuture(recordFailure(e));
        }
      }
    }

    ViewDefinition current = state.map(known -> known.getViewState().getDefinition()).orElse(view);
    return advanceInBackground(current, base, deltas);
  }

  /**
   * Like {@link #advanceState}, but never on the calling thread. The deltas are evaluated as they
   * arrive. Were they kept until a build of many seconds has ended, they would fill the heap.
   */
  CompletableFuture<Optional<EntryState>> advanceInBackground(
      ViewDefinition view,
      CompletableFuture<Optional<EntryState>> base,
      CompletableFuture<Optional<List<Delta>>> deltas) {
    Reservation memory = new Reservation(services.mergeMemory());
    return deltas
        .thenApplyAsync(
            rows -> rows.map(present -> evaluateDeltas(view, present, base.isDone(), memory)),
            services.executor())
        .thenCombineAsync(
            base,
            (pending, state) ->
                state.flatMap(
                    previous ->
                        countOutcome(
                            pending.map(changes -> applyChanges(previous, changes)).orElse(null))),
            services.executor())
        .exceptionally(this::recordFailure)
        .whenComplete((_, _) -> memory.release());
  }

  private @Nullable PendingChanges evaluateDeltas(
      ViewDefinition view, List<Delta> deltas, boolean hasState, Reservation memory) {
    long rowCount = countRows(deltas);
    ViewChanges changes =
        runCharged(rowCount, () -> services.advancer().evaluateDeltas(view, deltas));
    if (changes == null) {
      return null;
    }
    if (hasState) {
      return new PendingChanges(changes, rowCount);
    }
    ViewChanges retained = changes.compact();
    return memory.tryGrowTo(retained.getRetainedBytes(), 0)
        ? new PendingChanges(retained, rowCount)
        : null;
  }

  private @Nullable ViewState applyChanges(EntryState state, PendingChanges pending) {
    return runCharged(
        pending.rowCount(),
        () -> services.advancer().applyChanges(state.getViewState(), pending.changes()));
  }

  private <T> @Nullable T runCharged(long rowCount, Supplier<@Nullable T> step) {
    long startNanos = services.clock().nanoTime();
    T result = step.get();
    account.recordMaintenance(
        Math.min(services.clock().nanoTime() - startNanos, MAX_NANOS_PER_ROW * rowCount));
    return result;
  }

  private Optional<EntryState> countOutcome(@Nullable ViewState next) {
    (next == null ? services.metrics().failedAdvances : services.metrics().advances).increment();
    return Optional.ofNullable(next).map(EntryState.Maintained::new);
  }

  /** An evaluation error may concern rows that the query excludes, so its own scan decides. */
  private Optional<EntryState> recordFailure(Throwable failure) {
    logger.debug("Cannot advance the entry {}", key, failure);
    statistics.recordFailure(services.clock().nanoTime());
    return countOutcome(null);
  }

  private static boolean hasStoppedCurrentRequest(RuntimeException failure) {
    ErrorCode code = YardmasterException.from(failure).getCode();
    return RequestControl.findCurrent().isPresent()
        && (code == ErrorCode.TIMEOUT || code == ErrorCode.CANCELLED);
  }

  private static long countRows(List<Delta> deltas) {
    return deltas.stream().mapToLong(Delta::getRowCount).sum();
  }
}
