# HISTORY-3: an UPDATE of a healthy partition held the table's loads back for minutes

Found by an independent tester (a model) of recorded histories. Another partition had an unpublished commit.

**Cause.** A hold was answered only once the whole table was visible, so it expired before each attempt.

**Fix.** A hold waits only for the partitions that its holder reads. A statement first waits for those without a hold, and fails
with error 1213 after `load_commit_timeout`.

**Cost.** One read barrier for each repeated attempt.

**Test.** `CommitCheckTest.holdWaitsOnlyForAwaitedPartitions`; `ConcurrentWriteTest`, which is tagged `long`.
