# RB2: a stored SUM wrapped at level 1, or beside a pre-commit without a bound

Found by a review of the project's own records. A load and a pre-commit of 6e18 each left a negative sum.

**Cause.** Level 1 journals no bounds, and a lookup cannot read pre-committed rows. Replay counted a missing bound as 0.

**Fix.** At level 1 the writer sends its bound and the largest stored sum that it read, and the master adds the bounds of unfinished
writes (`UnjournaledConflicts`). At every level, it refuses sums beside an inherited pre-commit without a bound.

**Cost.** After a failover at level 1, an upgrade, a cut-over or a recovery, loads into such a pre-commit's partitions fail
retryably until it ends. For an abandoned one that takes an abort or `load_precommit_timeout`.

**Test.** `UnjournaledConflictsTest`; `WriteOutcomeTest.levelOneKeepsColumnsNotNullAndSumsInRange`.

**Follow-up.** A tester suspected that the fix also blocked a partition for a pre-commit from before its table's first SUM column, which has no bound
either. It did. The master now tells by the journal index whether a pre-commit can be from level 1 ([LEADS-4](leads-4.md)). Test:
`newMasterAcceptsSumsBesidePrecommitThatWroteNoSumColumn`.

**Not fixable.** Rows that release 0.1.0 or a previous coordinator pre-committed can wrap a sum by themselves. The frozen protocol has no request
that reads a staged rowset, and a published one cannot be withdrawn. Refusing every such commit would lose confirmed rows instead.
