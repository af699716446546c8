# RC4: a slow UPDATE or DELETE never succeeded beside continuous loads

Found by a review of the project's own records, and shown by an independent tester (a model) of overload.

**Cause.** The whole statement had to fit in the 2 s for which the master holds loads back.

**Fix.** After an attempt that outlasts the hold, the statement stages its rows without one. It then repeats its query for only the changed partitions,
first without and then under the hold, and commits if the checksums of the result rows are unchanged (`RewriteValidator`).

**Cost.** Such a statement runs three times.

**Test.** `SlowUpdateTest`, which is tagged `long`.

A DELETE with a long list had [another cause](delete-list-conflict.md).

**What remains.** It still fails if reading the changed partitions takes over 2 s; with a join or subquery, the whole query counts
(`WriteKnownIssuesTest.updatesSlowPartitionBesideLoadsOfOtherKeys`). The frozen protocol cannot scan only the rows that changed between two versions,
and the cache's deltas were [tried and removed](../overload-search.md#large-loads-that-read-stored-rows). For `INSERT OVERWRITE`, any concurrent load is a real
conflict, since it would be lost.
