# LEADS-4: at level 1, a DELETE during a partial update left NULL in a NOT NULL column

Found by an independent tester (a model) of earlier testers' leads. Both writes succeeded.

**Cause.** Level 1 cannot journal which writes delete keys or need them.

**Fix.** The writer sends those fields to the master, which applies replay's rule from soft state and journals neither
(`UnjournaledConflicts`). It keeps doing so for a pre-commit that spans the raise of the level. A new master at level 1 assumes that
each inherited pre-commit into a table with such a column both deletes and needs keys.

**Cost.** At level 1, a large partial update conflicts with any deletion in its partitions and with a failover. After a failover,
deletions fail retryably until the inherited pre-commits of their partitions end.

**Test.** `UnjournaledConflictsTest`; `WriteOutcomeTest.levelOneKeepsColumnsNotNullAndSumsInRange`.

**What remains.** Writes through a coordinator of release 0.1.0 are unchecked. So is a write from level 1 that stays unfinished
across both the raise and a later failover, because level 2 cannot tell it from one without such effects.
