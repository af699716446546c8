# RC5: a pre-commit blocked writes of other keys

Found by a review of the project's own records, and shown by an independent tester (a model) of overload. A pre-committed partial update refused
every deletion in its partitions, so parallel two-phase writers refused each other.

**Cause.** Replay compares partitions, because the journal has no keys.

**Fix.** From level 3, a load sends hashes of the keys that it deletes or needs. The master compares them (`KeyConflicts`) and journals only the result, on which
replay skips its rule. Beside such a pre-commit, DELETE writes markers instead of a predicate.

**Cost.** 8 bytes for each key in the commit call, and in the master's heap while it is pre-committed. That DELETE reads, and so needs `SELECT_PRIV`.

**Test.** `KeyConflictTest.deletesOtherKeyBesidePrecommit` and `parallelTwoPhaseWritersUpdateAndDeleteOtherKeys`.

**What remains.** The old rule applies above 65,536 keys, and to the pre-commits of an earlier master. Past a partition's sum bound, a pre-commit still
blocks other loads (`WriteKnownIssuesTest.addsSumOfOtherKeyBesidePrecommit`); key hashes were not tried there, because every aggregating
two-phase load would have to send them. DROP, TRUNCATE and overwrites are real conflicts, since they would remove confirmed rows.
