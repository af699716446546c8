package io.yardmaster.resultcache.store;

import static java.util.concurrent.CompletableFuture.completedFuture;

import com.google.common.base.Throwables;
import com.google.common.collect.ImmutableList;
import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.common.collect.Streams;
import com.google.common.hash.HashCode;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.keyed.KeyedInputs;
import io.yardmaster.resultcache.keyed.KeyedState;
import io.yardmaster.resultcache.keyed.KeyedView;
import io.yardmaster.resultcache.view.ViewState;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One {@link KeyedState}, and the tasks that move it to the versions of queries, one at a time and
 * in the order of their arrival. The first task is its build. Thread-safe.
 */
final class KeyedStateQueue {
  private static final Logger logger = LoggerFactory.getLogger(KeyedStateQueue.class);

  /** With more, the queue lags so far that a further query would scan anyway. */
  private static final int MAX_TASK_COUNT = 2_048;

  private final KeyedServices services;
  private final CostAccount account;
  private final Runnable changeListener;
  private final CompletableFuture<Boolean> buildEnd = new CompletableFuture<>();
  private final AtomicReference<CompletableFuture<?>> lastTask = new AtomicReference<>(buildEnd);
  private final AtomicInteger taskCount = new AtomicInteger();

  /** Null before the build, and after a failure. Only tasks write it. */
  private volatile @Nullable KeyedState state;

  /** {@code changeListener} runs after each change of {@link #getState}, without a lock. */
  KeyedStateQueue(KeyedServices services, CostAccount account, Runnable changeListener) {
    this.services = services;
    this.account = account;
    this.changeListener = changeListener;
  }

  @Nullable KeyedState getState() {
    return state;
  }

  CompletableFuture<?> getBuildEnd() {
    return buildEnd;
  }

  boolean hasFailed() {
    return buildEnd.isDone() && state == null;
  }

  boolean isIdle() {
    return buildEnd.isDone() && taskCount.get() == 0;
  }

  /** {@code builtState} is null if the build has failed. */
  void finishBuild(@Nullable KeyedState builtState) {
    state = builtState;
    buildEnd.complete(true);
    changeListener.run();
  }

  /**
   * Returns the state for {@code target}, and stores it unless that is older than the stored one.
   */
  CompletableFuture<KeyedState> readState(CompletableFuture<KeyedInputs> target) {
    KeyedState current = state;
    return current != null
            && target.state() == Future.State.SUCCESS
            && target.resultNow().listVersions().equals(current.inputs().listVersions())
        ? completedFuture(current)
        : readState(_ -> target);
  }

  /**
   * The same for a target that is derived from the stored inputs, when the task's turn has come.
   */
  CompletableFuture<KeyedState> readState(
      Function<KeyedInputs, CompletableFuture<KeyedInputs>> target) {
    if (taskCount.get() >= MAX_TASK_COUNT) {
      return KeyedServices.createFailure("A keyed view has taskCount=%d", MAX_TASK_COUNT);
    }
    return submitTask(
        base -> target.apply(base.inputs()).thenCompose(inputs -> moveAndStoreState(base, inputs)));
  }

  /** Changes the outer views of the stored state. */
  void updateOuterStates(Consumer<Map<HashCode, ViewState>> update) {
    var _ = submitTask(base -> completedFuture(storeOuterStates(base, update)));
  }

  /**
   * Adds the outer views of {@code other}, once that has served the queries that wait for it now.
   *
   * @param isNeeded selects their fingerprints
   */
  CompletableFuture<?> takeOverViews(KeyedStateQueue other, Predicate<HashCode> isNeeded) {
    return other.submitTask(
        otherState ->
            submitTask(
                base ->
                    moveState(otherState, base.inputs())
                        .thenApply(
                            moved ->
                                storeOuterStates(
                                    base,
                                    states ->
                                        states.putAll(
                                            Maps.filterKeys(
                                                moved.outerStates(), isNeeded::test))))));
  }

  private CompletableFuture<KeyedState> submitTask(
      Function<KeyedState, CompletableFuture<KeyedState>> task) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    taskCount.incrementAndGet();
    return lastTask
        .getAndSet(end)
        .thenComposeAsync(
            _ -> {
              KeyedState base = state;
              return base == null
                  ? KeyedServices.<KeyedState>createFailure("The keyed view has been dropped")
                  : task.apply(base);
            },
            services.entries.executor())
        .whenComplete(
            (_, _) -> {
              taskCount.decrementAndGet();
              end.complete(true);
            });
  }

  private KeyedState storeOuterStates(KeyedState base, Consumer<Map<HashCode, ViewState>> update) {
    Map<HashCode, ViewState> states = new LinkedHashMap<>(base.outerStates());
    update.accept(states);
    KeyedState updated = base.withOuterStates(states);
    storeState(updated);
    return updated;
  }

  private CompletableFuture<KeyedState> moveAndStoreState(KeyedState base, KeyedInputs target) {
    boolean isOlder =
        Streams.zip(
                base.inputs().listVersions().stream(),
                target.listVersions().stream(),
                (baseVersion, targetVersion) -> targetVersion < baseVersion)
            .anyMatch(Boolean::booleanValue);
    return moveState(base, target)
        .whenComplete(
            (moved, failure) -> {
              CacheMetrics metrics = services.entries.metrics();
              (failure == null ? metrics.advances : metrics.failedAdvances).increment();
              if (!isOlder) {
                if (failure != null) {
                  logger.info(
                      "Dropping a keyed view: {}", Throwables.getRootCause(failure).toString());
                }
                storeState(moved);
              }
            });
  }

  private CompletableFuture<KeyedState> moveState(KeyedState base, KeyedInputs target) {
    if (base.outerStates().isEmpty()
        || base.inputs().listVersions().equals(target.listVersions())) {
      return completedFuture(new KeyedState(target, base.outerStates()));
    }
    List<CompletableFuture<List<Delta>>> deltasBySource = new ArrayList<>();
    for (int index = 0; index < target.arrangements().size(); index++) {
      deltasBySource.add(readSourceDeltas(base.inputs(), target, index));
    }
    return KeyedServices.collectResults(deltasBySource)
        .thenApplyAsync(deltas -> applyDeltas(base, target, deltas), services.entries.executor());
  }

  private CompletableFuture<List<Delta>> readSourceDeltas(
      KeyedInputs base, KeyedInputs target, int sourceIndex) {
    KeyedView.Source source = target.view().sources().get(sourceIndex);
    if (source.role() == KeyedView.Role.INDEX) {
      return completedFuture(List.of());
    }
    List<CompletableFuture<List<Delta>>> partitions = new ArrayList<>();
    for (int index = 0; index < source.partitionIds().size(); index++) {
      partitions.add(
          services.readDeltas(
              source.partitionIds().get(index),
              base.arrangements().get(sourceIndex).get(index).version(),
              target.arrangements().get(sourceIndex).get(index).version(),
              source.layout().columns()));
    }
    return KeyedServices.collectResults(partitions)
        .thenApply(deltas -> ImmutableList.copyOf(Iterables.concat(deltas)));
  }

  private KeyedState applyDeltas(KeyedState base, KeyedInputs target, List<List<Delta>> deltas) {
    return services.callAsRequest(
        () -> {
          try {
            return base.applyDeltas(target, deltas, services.workingMemory);
          } finally {
            account.recordMaintenance(RequestControl.findCurrent().orElseThrow().getComputeNanos());
          }
        });
  }

  private void storeState(@Nullable KeyedState newState) {
    state = newState;
    changeListener.run();
  }
}
