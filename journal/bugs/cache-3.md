# CACHE-3: superseded cache states counted against no budget

**Found by** an independent tester (a model) of the caches.

**Symptom.** Three small loads beside three cached panels exited a coordinator of 128 MiB.

**Cause.** An entry reserved only its newest state, assuming that the states of the last 3 s share their memory. An advance copies a small
base, though, and a compaction a large one.

**Fix.** An entry also reserves the runs that an older state does not share with its successor. It drops older states rather than evict
entries for them, and after a compaction. The background check reserves the rows that it decodes in `cache_merges`.

**Cost.** With a full cache, a query at an older image more often reverts deltas. The check skips entries that are too large to decode.

**Test.** `ResultCacheTest.countsSupersededStatesUntilTheyAreDropped` and `HeapExhaustionTest.boundsMemoryOfSupersededCacheStates`.

**Remaining.** A reverted state lives only as long as its query, and the copy for a peer is at most one frame. Neither is reserved.
