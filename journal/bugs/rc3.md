# RC3: a large partial update conflicts with loads of other keys

Found by a review of the project's own records. It is open, and loses nothing: the load fails retryably.

**Cause.** The update validates its keys by reading them again within the 2 s hold. It cannot if that takes longer, or if the keys did not fit in memory.

**Attempts.** A check against the cache's deltas was [built and removed](../overload-search.md#large-loads-that-read-stored-rows), and the frozen protocol cannot scan only changed
rows. The key hashes of [RC5](rc5.md) would have to come from every load of the table. Spilling the keys was considered and not built: with default memory that
case starts at millions of keys, whose second read is near the 2 s anyway.

**Test.** `WriteKnownIssuesTest.commitsLargePartialUpdateBesideLoadOfOtherKey` is expected to fail.
