# WRITES-10: a DELETE between the two phases made a SUM wrap

Found by an independent tester (a model) of the write path. A pre-commit added 12e18 to a stored -6e18, and the key was then
deleted.

**Cause.** Only writes with a sum bound were held off.

**Fix.** At level 3, replay refuses a deletion in a partition where a pre-commit's own sums could exceed their type.
At levels 1 and 2, the master does (`UnjournaledConflictsTest`).

**Cost.** Such a DELETE fails with error 1213 until the second phase.

**Test.** `SumBoundReplayTest.refusesDeletionOfSumsThatOffsetPrecommittedRows`.

**After a failover.** A new master does not know the sums of a pre-commit from level 1 or from an adoption. It assumes the worst, and refuses
deletions in its partitions, as it does loads ([RB2](rb2.md)). Test: `refusesDeletionOfSumsThatOffsetLevelOnePrecommitAfterFailover`.
