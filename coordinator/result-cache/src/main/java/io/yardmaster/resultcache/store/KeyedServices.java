package io.yardmaster.resultcache.store;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import com.google.common.collect.Lists;
import com.google.errorprone.annotations.FormatMethod;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.engine.EngineException;
import io.yardmaster.engine.operator.MemoryPool;
import io.yardmaster.protocol.Column;
import io.yardmaster.resultcache.delta.Delta;
import io.yardmaster.resultcache.view.Compaction;
import io.yardmaster.resultcache.view.ViewState;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;

/** The threads, memory and deltas that all keyed views of one cache share. Thread-safe. */
final class KeyedServices {
  /** The rest of the cache always remains for the entries of single partitions. */
  private static final double MAX_MEMORY_SHARE = 0.7;

  /** Leaves a thread of the build executor to other builds. */
  private static final int THREADS_PER_BUILD = 3;

  private static final Duration ADVANCE_TIMEOUT = Duration.ofSeconds(30);

  final KeyedMissHistory missHistory = new KeyedMissHistory();
  final EntryServices entries;
  final BypassLimiter bypassLimiter;
  final CacheEnvironment environment;
  final SavedStates savedStates;
  final MemoryPool workingMemory;

  /** For the steps of merges. It is separate, since a failed merge drops a shared arrangement. */
  final MemoryPool segmentMemory;

  private final EntryStore store;
  private final AtomicLong reservedBytes = new AtomicLong();

  KeyedServices(
      CacheEnvironment environment,
      EntryServices entries,
      EntryStore store,
      SavedStates savedStates,
      BypassLimiter bypassLimiter) {
    this.bypassLimiter = bypassLimiter;
    this.savedStates = savedStates;
    this.environment = environment;
    this.entries = entries;
    this.store = store;
    workingMemory =
        new MemoryPool(
            "totalKeyedWorkingBytes", environment.admission().getSystemMemoryBytes() / 4);
    segmentMemory = new MemoryPool("totalKeyedSegmentBytes", entries.mergeMemory().getLimit() / 3);
    entries.metrics().registerGauge("keyed_bytes", reservedBytes::get);
  }

  /** The bytes that one owner holds. Growing evicts the entries of single partitions. */
  final class RetainedMemory {
    private long heldBytes;

    /** Returns false, and changes nothing, if {@code byteCount} does not fit. */
    synchronized boolean tryResize(long byteCount) {
      long addedBytes = byteCount - heldBytes;
      if (addedBytes <= 0) {
        entries.memory().release(-addedBytes);
      } else {
        if (addedBytes > getFreeBytes()) {
          return false;
        }
        store.evictEntriesFor(addedBytes);
        if (!entries.memory().tryReserve(addedBytes)) {
          return false;
        }
      }
      reservedBytes.addAndGet(addedBytes);
      heldBytes = byteCount;
      return true;
    }

    void release() {
      var _ = tryResize(0);
    }
  }

  @FormatMethod
  static <T> CompletableFuture<T> createFailure(String format, Object... arguments) {
    return failedFuture(new IllegalStateException(String.format(format, arguments)));
  }

  long getNanoTime() {
    return entries.clock().nanoTime();
  }

  long getMaxBytes() {
    return (long) (entries.memory().getLimit() * MAX_MEMORY_SHARE);
  }

  long getFreeBytes() {
    return getMaxBytes() - reservedBytes.get();
  }

  /**
   * Returns the deltas that lead to {@code toVersion}, which may be the earlier one. A gap fails.
   */
  CompletableFuture<List<Delta>> readDeltas(
      long partitionId, long fromVersion, long toVersion, List<Column> columns) {
    if (fromVersion == toVersion) {
      return completedFuture(List.of());
    }
    return entries
        .deltas()
        .readDeltas(
            partitionId,
            Math.min(fromVersion, toVersion),
            Math.max(fromVersion, toVersion),
            columns)
        .thenCompose(
            deltas ->
                deltas.isEmpty()
                    ? createFailure(
                        "partitionId=%d has a gap between the versions %d and %d",
                        partitionId, fromVersion, toVersion)
                    : completedFuture(
                        fromVersion < toVersion
                            ? deltas.get()
                            : Lists.transform(deltas.get(), Delta::invert)));
  }

  /** Runs {@code advance} as a request of its own, which yields the processor and times out. */
  <T> T callAsRequest(Supplier<T> advance) {
    return new RequestControl(environment.admission(), "result_cache", ADVANCE_TIMEOUT)
        .<T, RuntimeException>callAsCurrent(advance::get);
  }

  /**
   * Runs {@code step} for each index below {@code stepCount}, until one fails. Each is a task of
   * its own, so other builds take turns with it. The future completes once no step is running.
   */
  CompletableFuture<?> runSteps(int stepCount, IntConsumer step, LongConsumer spentNanos) {
    AtomicInteger nextStep = new AtomicInteger();
    List<CompletableFuture<?>> threads = new ArrayList<>();
    while (threads.size() < THREADS_PER_BUILD) {
      CompletableFuture<Boolean> end = new CompletableFuture<>();
      threads.add(end);
      environment
          .buildExecutor()
          .execute(() -> runNextStep(nextStep, stepCount, step, spentNanos, end));
    }
    return CompletableFuture.allOf(threads.toArray(CompletableFuture[]::new));
  }

  /**
   * Runs the compaction of {@code state} that is due, and returns how to apply it to later states.
   */
  Optional<UnaryOperator<ViewState>> compactState(ViewState state) {
    Budget memory = entries.mergeMemory();
    Compaction compaction = state.findCompaction(memory.getLimit() / 3).orElse(null);
    if (compaction == null || !memory.tryReserve(compaction.estimateWorkingBytes())) {
      return Optional.empty();
    }
    try {
      return Optional.of(compaction.mergeRuns());
    } catch (EngineException _) {
      return Optional.empty(); // A sum overflows. The state is dropped once it has too many runs.
    } finally {
      memory.release(compaction.estimateWorkingBytes());
    }
  }

  static <T> CompletableFuture<List<T>> collectResults(List<CompletableFuture<T>> futures) {
    return CompletableFuture.allOf(futures.toArray(CompletableFuture[]::new))
        .thenApply(_ -> futures.stream().map(CompletableFuture::join).toList());
  }

  private void runNextStep(
      AtomicInteger nextStep,
      int stepCount,
      IntConsumer step,
      LongConsumer spentNanos,
      CompletableFuture<Boolean> end) {
    int index = nextStep.getAndIncrement();
    if (index >= stepCount) {
      end.complete(true);
      return;
    }
    long startNanos = getNanoTime();
    try {
      step.accept(index);
    } catch (RuntimeException e) {
      nextStep.set(stepCount);
      end.completeExceptionally(e);
      return;
    }
    spentNanos.accept(getNanoTime() - startNanos);
    environment
        .buildExecutor()
        .execute(() -> runNextStep(nextStep, stepCount, step, spentNanos, end));
  }
}
