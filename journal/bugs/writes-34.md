# WRITES-34: an export rescanned a truncated table's partitions for every label

- **Found by** an independent tester (a model) of the fix of [WRITES-33](writes-33.md), which caused it.
- **Symptom.** After two cycles of swap and TRUNCATE, exporting 2,000 partitions and 30,000 labels took 13.7 s instead of 3.7 s.
- **Cause.** `LoadLocator` looked for a loaded partition once for each label.
- **Fix.** It does so once for each table.
- **Test.** `LabelInheritanceTest.exportReadsTruncatedPartitionOnceForAllLabels`.
