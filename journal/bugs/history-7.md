# HISTORY-7: a label was reported as removed with another load's rows

Found by an independent tester (a model) of recorded histories. After TRUNCATE of one partition, a retry whose rows were all stored
was advised to load them again.

**Cause.** Presence was decided by the partitions of the shared transaction.

**Fix.** From level 3, a label lists its own partitions if its transaction wrote others too. The reply for a partial removal now
speaks of the transaction, and no longer advises loading all rows again.

**Cost.** A few bytes for each partition of such a label, forever.

**Test.** `LabelInheritanceTest.labelOfSharedTransactionFollowsItsOwnPartitions`. It uses the new interface, so it was not seen
failing.

**What remains.** Labels from below level 3 get that cautious reply.
