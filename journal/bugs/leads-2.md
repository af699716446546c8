# LEADS-2: a shared staging table carried labels to a second table

Found by an independent tester (a model) of earlier testers' leads. After `east` and then `west` were swapped with `staging`, a
label of `east` was `FINISHED` for `west` only.

**Cause.** That of [JOURNAL-6](journal-6.md). Also, no record told an inherited label of `TRUNCATE ... PARTITION`.

**Fix.** See JOURNAL-6. Level 3 records the last removal of partitions, after which the reply says that inherited rows may have
been removed. It cannot be certain, because the new table may be partitioned differently.

**Cost.** See JOURNAL-6.

**Test.** `LabelInheritanceTest`.

**What remains.** For swaps that were journaled below level 3, `east` is right, but `west` still answers `FINISHED`: nothing
recorded that its table had been swapped out.
