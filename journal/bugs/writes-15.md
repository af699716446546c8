# WRITES-15: after a RENAME, a load was confirmed into the table that a swap had removed

Found by an independent tester (a model) of the write path. The swap used the table's new name.

**Cause.** Only the name that the load had resolved was guarded, and that was free.

**Fix.** A renamed table with a pre-commit keeps its new name, or returns to the old one. An open load fails if its name is free and
its table has been swapped.

**Cost.** A second RENAME is refused beside such a pre-commit.

**Test.** `CatalogChangeRaceTest.swapUnderNewNameConflictsWithEarlierLoads`.

**Second fix.** The new name could still be reassigned by two more renames, or by a swap at level 1, which leave no record. The master now keeps the
names that tables and databases gave up (`TableNameCheck`; from level 4 they are journaled), and refuses a load if another table has a name that its own had during the load.
That state is soft, so a load that spans both a RENAME and a failover fails. Tests: `loadFollowsRenamesUntilAnotherTableTakesIntermediateName`,
`swapUnderNewNameAbortsLoadAtLevelOne` and `abortsLoadIfAnotherDatabaseTakesIntermediateName`.

**Same mistake.** A write took its database's name from a later image than its table, so it missed a swap of databases during a
DELETE's scan. The request now carries the image's name. Found by the same tester in the code, and not reproduced on a cluster.
`LoadServiceTest.commitsUnderDatabaseNameOfSourceImage` was written with the fix.
