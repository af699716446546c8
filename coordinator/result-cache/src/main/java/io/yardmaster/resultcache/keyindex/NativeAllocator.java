package io.yardmaster.resultcache.keyindex;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** The C library's sources of zeroed memory. See journal/bugs/key-index-native-memory.md. */
@SuppressWarnings("restricted")
enum NativeAllocator {
  /** Keeps freed blocks of up to 32 MiB for later calls of the same thread. */
  CALLOC,
  /** Returns freed pages to the operating system. */
  MMAP;

  private static final boolean IS_LINUX = "Linux".equals(System.getProperty("os.name"));
  private static final int PROT_READ_WRITE = 0x3;
  private static final int LINUX_MAP_PRIVATE_ANONYMOUS = 0x22;
  private static final long MAP_FAILED = -1;

  /** Rounding to pages adds at most 3% to this size. */
  private static final long MIN_MAPPED_BYTES = 128 << 10;

  /** A quarter of the default of vm.max_map_count. */
  private static final int MAX_MAPPING_COUNT = 16_384;

  private static final MethodHandle CALLOC_HANDLE =
      linkFunction("calloc", FunctionDescriptor.of(ADDRESS, JAVA_LONG, JAVA_LONG));
  private static final MethodHandle FREE_HANDLE =
      linkFunction("free", FunctionDescriptor.ofVoid(ADDRESS));
  private static final MethodHandle MMAP_HANDLE =
      linkFunction(
          "mmap",
          FunctionDescriptor.of(
              ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MUNMAP_HANDLE =
      linkFunction("munmap", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG));

  /** {@code limitBytes} bounds the sum of all allocations. */
  static NativeAllocator selectAllocator(long byteCount, long limitBytes) {
    return IS_LINUX && byteCount >= Math.max(MIN_MAPPED_BYTES, limitBytes / MAX_MAPPING_COUNT)
        ? MMAP
        : CALLOC;
  }

  /** Returns {@link MemorySegment#NULL} if the operating system refuses {@code byteCount}. */
  MemorySegment allocateMemory(long byteCount) {
    try {
      if (this == CALLOC) {
        return (MemorySegment) CALLOC_HANDLE.invokeExact(1L, byteCount);
      }
      MemorySegment pointer =
          (MemorySegment)
              MMAP_HANDLE.invokeExact(
                  MemorySegment.NULL,
                  byteCount,
                  PROT_READ_WRITE,
                  LINUX_MAP_PRIVATE_ANONYMOUS,
                  -1,
                  0L);
      return pointer.address() == MAP_FAILED ? MemorySegment.NULL : pointer;
    } catch (Throwable e) {
      throw new LinkageError("Cannot allocate byteCount=" + byteCount, e);
    }
  }

  void freeMemory(MemorySegment pointer, long byteCount) {
    try {
      if (this == CALLOC) {
        FREE_HANDLE.invokeExact(pointer);
      } else {
        MUNMAP_HANDLE.invokeExact(pointer, byteCount);
      }
    } catch (Throwable e) {
      throw new LinkageError("Cannot free byteCount=" + byteCount, e);
    }
  }

  private static MethodHandle linkFunction(String name, FunctionDescriptor descriptor) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), descriptor);
  }
}
