package io.yardmaster.resultcache.keyindex;

import io.yardmaster.admission.Budget;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Zeroed memory outside the heap, which is reserved in a budget until it is closed.
 *
 * <p>It comes from the C library, because closing a shared {@link Arena} waits for every running
 * thread: 17 ms on average on an overloaded machine. So {@link #segment} checks its bounds, but not
 * whether it was freed. The owner must drop it with {@link #close}.
 */
@SuppressWarnings("restricted")
final class NativeBuffer implements AutoCloseable {
  static final NativeBuffer EMPTY = new NativeBuffer(MemorySegment.NULL, () -> {});

  final MemorySegment segment;
  private final Runnable deallocator;

  private NativeBuffer(MemorySegment segment, Runnable deallocator) {
    this.segment = segment;
    this.deallocator = deallocator;
  }

  /** Returns null if {@code budget} or the operating system refuses {@code byteCount}. */
  static @Nullable NativeBuffer tryAllocate(Budget budget, long byteCount) {
    if (!budget.tryReserve(byteCount)) {
      return null;
    }
    NativeAllocator allocator = NativeAllocator.selectAllocator(byteCount, budget.getLimit());
    MemorySegment pointer = allocator.allocateMemory(byteCount);
    if (pointer.equals(MemorySegment.NULL)) {
      budget.release(byteCount);
      return null;
    }
    AtomicBoolean isFreed = new AtomicBoolean();
    Runnable deallocator =
        () -> {
          if (isFreed.compareAndSet(false, true)) {
            allocator.freeMemory(pointer, byteCount);
            budget.release(byteCount);
          }
        };
    // The garbage collector frees the buffers of a coordinator that stops in a JVM that continues.
    return new NativeBuffer(
        pointer.reinterpret(byteCount, Arena.ofAuto(), _ -> deallocator.run()), deallocator);
  }

  long getSize() {
    return segment.byteSize();
  }

  @Override
  public void close() {
    deallocator.run();
  }
}
