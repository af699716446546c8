# A repeated transaction was told about its first table only

- **Found by:** an independent tester (a model) of transactions.
- **Symptom:** After `TRUNCATE` of the first of two tables, a repeated `COMMIT` said that the label's rows were removed, and to load them again. That would have doubled those of the second table.
  After `TRUNCATE` of the second, or for a label that had loaded only the first, it reported a plain duplicate. The suggested `CLEAN LABEL` named a random label.
- **Cause:** `DuplicateLabelCheck` got the request of the first table's `INSERT`, with that statement's generated label.
- **Fix:** It checks each table that has rows, under the transaction's label, and names the affected ones if they differ.
- **Test:** `ExplicitTransactionTest.repetitionSaysWhichTablesHaveLostTheRows` and `labelOfOneTableDoesNotAnswerForAnother`.

## After a swap of its two tables

- **Symptom:** One table was truncated, and the other then took its name. A retry had no notice. `SHOW TRANSACTION` named only the first table, and none once that was dropped.
- **Cause:** `LabelLineageResolver` answered with the table's own part, although the table had inherited the other one too.
- **Fix:** The rows count as possibly removed if any part that the table answers for is not present. `TableName` lists the tables that the user can see, separated by commas.
- **Test:** `MultiTableCommitReplayTest.tableThatReplacesATruncatedOneReportsTheRemoval` and `ExplicitTransactionTest.showTransactionNamesEachRemainingTable` failed before.
  So did `ManifestRoundTripTest` with seeds 255 to 280, which it does not run by default.
