package io.yardmaster.resultcache.keyindex;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import io.yardmaster.admission.Budget;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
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

  private static final MethodHandle CALLOC =
      linkFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE = linkFunction("free", FunctionDescriptor.ofVoid(ADDRESS));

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
    MemorySegment pointer = allocateMemory(byteCount);
    if (pointer.equals(MemorySegment.NULL)) {
      budget.release(byteCount);
      return null;
    }
    AtomicBoolean isFreed = new AtomicBoolean();
    Runnable deallocator =
        () -> {
          if (isFreed.compareAndSet(false, true)) {
            freeMemory(pointer);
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

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }

  private static MemorySegment allocateMemory(long byteCount) {
    try {
      return (MemorySegment) CALLOC.invokeExact(1L, byteCount);
    } catch (Throwable e) {
      throw new LinkageError("Cannot call calloc with byteCount=" + byteCount, e);
    }
  }

  private static void freeMemory(MemorySegment pointer) {
    try {
      FREE.invokeExact(pointer);
    } catch (Throwable e) {
      throw new LinkageError("Cannot call free", e);
    }
  }
}
