# WRITES-15: after a RENAME, a load was confirmed into the table that a swap had removed

Found by an independent tester (a model) of the write path. The swap used the table's new name.

**Cause.** Only the name that the load had resolved was guarded, and that was free.

**Fix.** A renamed table with a pre-commit keeps its new name, or returns to the old one. An open load fails if its name is free and
its table has been swapped.

**Cost.** A second RENAME is refused beside such a pre-commit.

**Test.** `CatalogChangeRaceTest.swapUnderNewNameConflictsWithEarlierLoads`.

**What remains.** An open load follows its table if, after the RENAME, the new name is reassigned by two more renames or by a swap
at level 1. Neither leaves a record.
