# RC5: a pre-commit blocked writes of other keys

Found by a review of the project's own records, and shown by an independent tester (a model) of overload. A pre-committed partial update refused
every deletion in its partitions, so parallel two-phase writers refused each other.

**Cause.** Replay compares partitions, because the journal has no keys.

**Fix.** From level 3, a load sends hashes of the keys that it deletes or needs. The master compares them (`KeyConflicts`) and journals only the result, on which
replay skips its rule. Beside such a pre-commit, DELETE writes markers instead of a predicate.

**Cost.** 8 bytes for each key in the commit call, and in the master's heap while it is pre-committed. That DELETE reads, and so needs `SELECT_PRIV`.

**Test.** `KeyConflictTest.deletesOtherKeyBesidePrecommit` and `parallelTwoPhaseWritersUpdateAndDeleteOtherKeys`.

**Second fix.** Past a partition's sum bound, any pre-commit blocked all other loads. From level 3, a commit journals the largest stored sum that it
read, and replay accepts it if that, its own values and those of the pre-commits fit the type together. The second phase of a staged pre-commit now waits for a hold like
every other commit, at most 2 s; before, it could invalidate the holder's read. Tests: `SumRangeTest.loadsThatFitSucceedBesidePrecommitsPastThePartitionsBound`,
`largeLoadCountsPrecommitAndConcurrentLoad` and `CommitCheckTest.secondPhaseWaitsForHold`.

**What remains.** The old rule applies above 65,536 keys, and to the pre-commits of an earlier master. Values that together exceed a sum's type conflict even
for different keys (`WriteKnownIssuesTest.addsSumOfOtherKeyBesidePrecommit`); key hashes were not tried there, because every aggregating
two-phase load would have to send them. DROP, TRUNCATE and overwrites are real conflicts, since they would remove confirmed rows.
