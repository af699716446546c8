# WRITES-33: the retry of a truncated load lacked its notice after a swap back

- **Found by** an independent tester (a model) of the fix for OPERATOR-33.
- **Symptom.** After a load, a swap, a TRUNCATE of the table with the rows and a swap back, the retry got `FINISHED` without a notice.
- **Cause.** `LoadLocator` assumed that a table that takes a name has a copy of its predecessor's rows.
- **Fix.** If the table that received the load has no loaded partition, the reply says that the rows may have been removed.
- **Cost.** None.
- **Test.** `LabelInheritanceTest.reportsRemovalAfterTruncatedTableIsSwappedBack`. `labelSurvivesAlternatingTables` had this history, because
  it omitted the copy into the staging table. It now makes that copy.
- **Related.** An export lost the notice of a staging table that was truncated before its swap, because `LabelExporter` read the events that
  the swap had overwritten. It now checks every swapped table, at one more read for each label (`exportsRemovalOfLoadTruncatedBeforeSwap`).
- **Remains.** Once the table has another load, the notice is absent: the journal does not tell a copy of the rows from other loads.
