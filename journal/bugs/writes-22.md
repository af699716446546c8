# WRITES-22: a pre-commit without SUM columns blocked loads after a failover

Found by an independent tester (a model) of the core. The table had got its first SUM column after the pre-commit.

**Cause.** A missing bound counted as unknown.

**Fix.** See the follow-up in [RB2](rb2.md).

**Cost.** None.

**Test.** `UnjournaledConflictsTest.newMasterAcceptsSumsBesidePrecommitThatWroteNoSumColumn`.
