# HISTORY-10: a TRUNCATE of the replaced table counted against the staging table's labels

Found by an independent tester (a model) of recorded histories. The staging table had been overwritten from itself before the swap.

**Cause.** The overwrite's index was compared with events that the table had inherited later.

**Fix.** The later of the overwrite and the swap counts.

**Cost.** None.

**Test.** `LabelInheritanceTest.truncationOfReplacedTableKeepsOverwrittenLoadOfStagingTable`.
