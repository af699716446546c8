# WRITES-6: a load that spanned a swap went to the swapped-out table

Found by an independent tester (a model) of the write path. An open or pre-committed load got `Success` after `REPLACE WITH
TABLE`, and the named table lacked its rows.

**Cause.** Replay checked only that the table id was live.

**Fix.** Each label carries the names that its write resolved. The master aborts a commit whose name refers to another table, and
refuses DDL that gives a pre-commit's name away (`CatalogConflicts`). `CommitGate` keeps such DDL and commits from being in
flight together, so this holds at every feature level. Level 3 stores the name with the pre-commit; without it, a plain RENAME is
refused too.

**Cost.** All commits wait for two journal round trips during a swap, rename, RECOVER or forced drop. Beside a Flink job, a swap
may need a retry.

**Test.** `CatalogChangeRaceTest`.

**What remains.** The master and the load's coordinator must both be upgraded. For DDL and INSERT OVERWRITE, see [HISTORY-21](history-21.md).
