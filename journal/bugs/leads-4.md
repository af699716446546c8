# LEADS-4: at level 1, a DELETE during a partial update left NULL in a NOT NULL column

Found by an independent tester (a model) of earlier testers' leads. Both writes succeeded.

**Cause.** Level 1 cannot journal which writes delete keys or need them.

**Fix.** The writer sends those fields to the master, which applies replay's rule from soft state and journals neither
(`UnjournaledConflicts`). It keeps doing so for a pre-commit that spans the raise of the level. A new master at level 1 assumes that
each inherited pre-commit into a table with such a column both deletes and needs keys.

**Cost.** At level 1, a large partial update conflicts with any deletion in its partitions and with a failover. After a failover,
deletions fail retryably until the inherited pre-commits of their partitions end.

**Test.** `UnjournaledConflictsTest`; `WriteOutcomeTest.levelOneKeepsColumnsNotNullAndSumsInRange`.

**Across the raise and a failover.** The new master did not know which writes were from level 1. An open load now sends the level at which it
began. For pre-commits, each coordinator keeps the journal index of the raise, or that of its first snapshot if it did not replay the
raise. So at level 2, a master that restarted since a pre-commit assumes the worst of it too, as it does of an adopted one. Test:
`protectsLevelOneUpdatesAcrossRaiseAndFailover`.

**Not fixable.** Release 0.1.0 keeps its defect until it is upgraded. It looks no keys up, so it stores such a NULL without any DELETE. Its commits
name no columns and mark no deletions, so a newer master could only refuse all its loads into such tables, which would stop a rolling upgrade.
