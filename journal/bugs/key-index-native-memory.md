# The key index kept 2.5 times its budget after its tables were dropped

**Found by** an independent tester (a model) of the key index.

**Symptom.** With `key_index_bytes=200MiB`, four tables were filled and dropped in turn. The budget's metric returned to 0, but the process stayed 517 MiB
larger than one without an index. A machine that was sized by the manual could run out of memory.

**Cause.** Arenas call `malloc`. After the first large `free`, glibc serves blocks of up to 32 MiB from pools for each thread, and returns little of them. The index
grows by replacing its buffers, on any worker thread.

| Allocation | Resident MiB after the last drop, with a touched heap of 1 GiB (one run each) |
|---|---|
| No index | 1,478 |
| Shared arenas | 1,995 |
| `calloc` | 1,978 |
| `calloc` and `-XX:TrimNativeHeapInterval=1000` | 1,778 |
| **`mmap` for large buffers** | **1,484**, and 1,672 with a full index |

**Fix.** On Linux, `NativeAllocator` maps each buffer of at least 128 KiB, or a 16,384th of the budget if that is more, which bounds the number of mappings.
Smaller buffers still come from `calloc`, so an index of many tiny tablets may leave some memory with the C library. That was not measured.

**Test.** `NativeBufferTest`, which fails with `calloc` alone.
