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

**Second fix.** A sorted load still left one run for each bucket and chunk. Chunks of 65 to 4,096 tablets are now sorted by tablet, so each GiB leaves
about one run for each tablet and one for each chunk. A tester's lead was also right: a load failed if the spill space was below 1 GiB.
It now writes what it has sorted, and reuses the space. Test: `SortedLoadTest`, which is tagged `long` and also sorts a two-phase partial update.
It checks the rows and the spilling; no load of tens of gigabytes was run.

**Limit.** The frozen node keeps every run in its heap, so that still grows with the stored data.
