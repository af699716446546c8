package io.yardmaster.resultcache.keyindex;

import io.yardmaster.admission.Budget;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.ref.Cleaner;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** Zeroed memory outside the heap, which is reserved in a budget until it is closed. */
final class NativeBuffer implements AutoCloseable {
  static final NativeBuffer EMPTY = new NativeBuffer(MemorySegment.NULL, null);

  /** Frees the buffers of a coordinator that has stopped in a JVM that continues. */
  private static final Cleaner CLEANER = Cleaner.create();

  /** Closing an arena waits for every running thread: 17 ms on average on an overloaded machine. */
  private static final Executor CLOSER =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("key-index-free").daemon().factory());

  /** The memory that awaits {@link #CLOSER} stays within this fraction of a budget. */
  private static final int BUDGET_PER_UNFREED_BYTE = 16;

  private static final AtomicLong unfreedBytes = new AtomicLong();

  final MemorySegment segment;
  private final Cleaner.@Nullable Cleanable cleanable;

  private NativeBuffer(MemorySegment segment, @Nullable Runnable deallocator) {
    this.segment = segment;
    cleanable = deallocator == null ? null : CLEANER.register(this, deallocator);
  }

  /** Returns null if {@code budget} or the operating system refuses {@code byteCount}. */
  @SuppressWarnings("MustBeClosedChecker") // The buffer owns the arena.
  static @Nullable NativeBuffer tryAllocate(Budget budget, long byteCount) {
    if (!budget.tryReserve(byteCount)) {
      return null;
    }
    Arena arena = Arena.ofShared();
    Runnable deallocator =
        () -> {
          Executor closer =
              unfreedBytes.addAndGet(byteCount) <= budget.getLimit() / BUDGET_PER_UNFREED_BYTE
                  ? CLOSER
                  : Runnable::run;
          closer.execute(
              () -> {
                arena.close();
                unfreedBytes.addAndGet(-byteCount);
              });
          budget.release(byteCount);
        };
    try {
      return new NativeBuffer(arena.allocate(byteCount, Long.BYTES), deallocator);
    } catch (OutOfMemoryError _) {
      deallocator.run();
      return null;
    }
  }

  long getSize() {
    return segment.byteSize();
  }

  @Override
  public void close() {
    if (cleanable != null) {
      cleanable.clean();
    }
  }
}
