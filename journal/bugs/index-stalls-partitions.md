# A stuck partition of an indexed table stalled the others

Found by an independent tester (a model) of the [secondary indexes](../secondary-indexes-test.md), before any release.

- **Cause.** All partitions write one segment, whose versions become visible in order. A transaction that was stuck in one partition held its version of the segment, and every later load waited behind it.
- **Fix.** After 600 ms, if its segments have their majorities, the master journals `Visible` with `segments_only`. That makes those writes visible and removes them from the unfinished transaction.
  An early entry names a key that no query finds yet, which is as harmless as the entry of a deleted row.
- **Rejected.** A later transaction's evidence could cover the earlier versions of the segment, without any record. But with a counter for each tablet it covers only its own buckets, and repair
  assumes that the versions of an unfinished transaction are above the visible ones.
- **Remains.** Loads that share a transaction share its stall, and a segment's version budget groups the loads of different partitions. On real processes, [concurrent loads still stalled](../master-test.md), so promise 5 keeps an exception. A segment without a majority stalls the loads that have already written it.
- **Tests.** `SharedSegmentTest` failed before the fix. The simulator's rule for atomic visibility now lets a segment be ahead, and requires that no other write is visible after `segments_only`.
