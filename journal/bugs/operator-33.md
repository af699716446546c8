# OPERATOR-33: after a swap was undone, a retry was told that its rows were removed

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After a swap, a TRUNCATE of the new table and a swap back, the reply advised loading rows again that were in the table.
- **Cause.** After two swaps, `LoadLocator` used only the lineage's truncation, which the second swap had carried over from the other table.
- **Fix.** A load whose partitions are all live in the table is present. For a table that was swapped out during the truncation, the reply
  says only that the rows may have been removed.
- **Cost.** None.
- **Test.** `LabelInheritanceTest.undoneSwapRestoresLoadAfterTruncationOfOtherTable` and `undoneSwapMayRestoreCopyOfLoad`.
