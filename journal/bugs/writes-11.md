# WRITES-11: REPLACE PARTITION discarded a load into a partition that no temporary one overlapped

Found by an independent tester (a model) of the write path. With `strict_range` false, the statement succeeded instead of failing
with error 1213.

**Cause.** A temporary partition recorded the versions of overlapped partitions only.

**Fix.** It records those of all loaded partitions.

**Cost.** About 100 bytes for each pair of a temporary and a loaded partition, counted in `max_catalog_bytes`. A temporary
partition from before the upgrade needs `discard_concurrent_loads` to replace a loaded partition that it does not overlap.

**Test.** `replacement.test`.
