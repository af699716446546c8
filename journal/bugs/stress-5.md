# STRESS-5: an unsorted backfill filled a node's heap with runs

**Found by** an independent tester (a model) of overload and resource limits.

**Symptom.** Rows of 365 interleaved days, into partitions of 128 buckets, made a node of 128 MiB unavailable after 20 MB, and one of 1 GiB
after 136 MB.

**Cause.** A node keeps a run in its heap for each chunk and tablet. Each chunk touched nearly all tablets, with a row or two for each.

**Fix.** Once a load has written 32,768 runs more than it has tablets, `DeferredRows` collects its further chunks in a spill file, up to 1
GiB at a time. The load then writes them one partition after the other. Rows keep their order within a partition, and so within a key.

**Cost.** Such a load needs up to 1 GiB in `query_spill_directory`, and is refused if that is full. Its rows reach the nodes later.

**Test.** `HeapExhaustionTest.keepsNodeAvailableDuringUnsortedLoad`. `keepsTheOrderOfRowsThatItSortsByPartition` checks the new path, and
was not run before the fix.

**Remaining.** A sorted load still leaves one run for each bucket and chunk. Nothing bounds their total, so tens of gigabytes for each node,
into partitions of hundreds of buckets, can fill a heap of 1 GiB.
