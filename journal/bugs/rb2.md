# RB2: a stored SUM wrapped at level 1, or beside a pre-commit without a bound

Found by a review of the project's own records. A load and a pre-commit of 6e18 each left a negative sum.

**Cause.** Level 1 journals no bounds, and a lookup cannot read pre-committed rows. Replay counted a missing bound as 0.

**Fix.** At level 1 the writer sends its bound and the largest stored sum that it read, and the master adds the bounds of unfinished
writes (`UnjournaledConflicts`). At every level, it refuses sums beside an inherited pre-commit without a bound.

**Cost.** After a failover at level 1, an upgrade, a cut-over or a recovery, loads into such a pre-commit's partitions fail
retryably until it ends. For an abandoned one that takes an abort or `load_precommit_timeout`.

**Test.** `UnjournaledConflictsTest`; `WriteOutcomeTest.levelOneKeepsColumnsNotNullAndSumsInRange`.

**What remains.** Rows that release 0.1.0 or a previous coordinator accepted can wrap a sum by themselves. Nodes cannot read staged
rows, so nothing can check them.
