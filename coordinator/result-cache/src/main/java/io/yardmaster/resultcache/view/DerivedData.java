package io.yardmaster.resultcache.view;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.github.benmanes.caffeine.cache.Scheduler;
import com.google.common.primitives.Ints;
import io.yardmaster.admission.Budget;
import io.yardmaster.admission.RequestControl;
import io.yardmaster.resultcache.run.SortedRun;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;

/**
 * Keeps what answers have computed from runs. A run is immutable, so such a value is never stale,
 * and is only dropped once its runs are no longer read. Thread-safe.
 *
 * <p>Values are grouped in <i>slots</i>, one for each computation over one view. The key of a value
 * has {@link SortedRun#getIdentity}, and so keeps no run in memory.
 */
public final class DerivedData {
  /** The slots take at most this fraction of the result cache's memory. */
  private static final int MEMORY_DIVISOR = 4;

  /** The keys, the records and the nodes of the maps. */
  private static final int OVERHEAD_BYTES = 256;

  /** Queries at slightly older versions still read the runs that a compaction has replaced. */
  private static final int MAX_MISSED_USE_COUNT = 3;

  private static final Duration MAX_IDLE_TIME = Duration.ofMinutes(16);

  /** The query that uses a slot may itself be queued behind those that wait for it. */
  private static final Duration WAIT_TIMEOUT = Duration.ofSeconds(10);

  private record Value(Object content, long byteCount, int missedUseCount) {}

  private record Slot(Map<Object, Value> values, long byteCount) {
    static final Slot EMPTY = new Slot(Map.of(), 0);
  }

  /** The values of one slot, during one use. */
  static final class Values {
    private final Map<Object, Value> values = new HashMap<>();

    boolean containsKey(Object key) {
      return values.containsKey(key);
    }

    /** Each key must always be used with the same type of value. */
    @SuppressWarnings("unchecked")
    <T> T getOrCompute(Object key, Supplier<T> computation, ToLongFunction<T> byteCounter) {
      Value known = values.get(key);
      T content = known == null ? computation.get() : (T) known.content();
      long byteCount = known == null ? byteCounter.applyAsLong(content) : known.byteCount();
      values.put(key, new Value(content, byteCount, 0));
      return content;
    }

    /** Requires {@link #containsKey}. */
    Optional<SortedRun> getRun(Object key) {
      return getOrComputeRun(
          key,
          () -> {
            throw new IllegalStateException("No run has key=" + key);
          });
    }

    Optional<SortedRun> getOrComputeRun(Object key, Supplier<Optional<SortedRun>> computation) {
      return getOrCompute(key, computation, run -> run.map(SortedRun::getRetainedBytes).orElse(0L));
    }
  }

  private final Budget memory;
  private final Cache<Object, Slot> slots;

  /** For each slot in use, completes when the last of its queued uses ends. */
  private final Map<Object, CompletableFuture<Boolean>> lastUses = new ConcurrentHashMap<>();

  public DerivedData(Budget memory) {
    this.memory = memory;
    slots =
        Caffeine.newBuilder()
            .executor(Runnable::run)
            .scheduler(Scheduler.systemScheduler())
            .expireAfterAccess(MAX_IDLE_TIME)
            .maximumWeight(memory.getLimit() / MEMORY_DIVISOR)
            .weigher((Object _, Slot slot) -> Ints.saturatedCast(slot.byteCount()))
            .removalListener((_, slot, _) -> memory.release(requireNonNull(slot).byteCount()))
            .build();
  }

  /** Uses of one slot take turns, so that concurrent queries compute a large value once. */
  <T> T useValues(Object slotKey, Function<Values, T> action) {
    CompletableFuture<Boolean> end = new CompletableFuture<>();
    CompletableFuture<Boolean> previousEnd = lastUses.put(slotKey, end);
    try {
      if (previousEnd != null) {
        RequestControl.findCurrent()
            .ifPresent(
                control -> {
                  var _ =
                      control.awaitResult(
                          previousEnd
                              .copy()
                              .completeOnTimeout(
                                  false, WAIT_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS));
                });
      }
      Values values = new Values();
      requireNonNullElse(slots.getIfPresent(slotKey), Slot.EMPTY)
          .values()
          .forEach(
              (key, value) ->
                  values.values.put(
                      key,
                      new Value(value.content(), value.byteCount(), value.missedUseCount() + 1)));
      T result = action.apply(values);
      storeSlot(slotKey, values.values);
      return result;
    } finally {
      lastUses.remove(slotKey, end);
      end.complete(true);
    }
  }

  private void storeSlot(Object slotKey, Map<Object, Value> values) {
    values.values().removeIf(value -> value.missedUseCount() > MAX_MISSED_USE_COUNT);
    long byteCount = OVERHEAD_BYTES;
    for (Value value : values.values()) {
      byteCount += OVERHEAD_BYTES + value.byteCount();
    }
    // The slots share most values, so the old one's memory must not count against the new one.
    slots.invalidate(slotKey);
    if (memory.tryReserve(byteCount)) {
      slots.put(slotKey, new Slot(values, byteCount));
    }
  }
}
