# RC17: resident memory kept rising in the soak

- **Found by** a review of the project's records.
- **Run.** 75 minutes of [the soak](../soak.md) on commit 50edf47d, seed 3101, with two-phase writers, on a shared 32-core VM. All 30,674 loads
  became visible, 4,510 pre-commits committed, and 128,242 answers were verified with no violation.
- **Symptom.** The heap after a collection was level at about 200 MiB, while resident memory rose from 1,691 to 1,889 MiB over four eighths of the run.
- **Cause.** In minute 67 the JVM's own tracking had 1,213 MiB committed. glibc had 274 MiB of outstanding allocations, and retained 1,064 MiB
  of freed ones. `jcmd System.trim_native_heap` lowered resident memory by 331 MiB, to less than in the run's second eighth. So the rise is freed memory that
  the allocator keeps, and no leak of live objects.
- **Fix.** None. `-XX:TrimNativeHeapInterval` would return it periodically; its effect on latency was not measured.
- **Remains.** The record's other observation, that the time from an election to visibility rose from 220 to 700 ms over 38 kills, is still not profiled.
