# A repeated transaction was told about its first table only

- **Found by:** an independent tester (a model) of transactions.
- **Symptom:** After `TRUNCATE` of the first of two tables, a repeated `COMMIT` said that the label's rows were removed, and to load them again. That would have doubled those of the second table.
  After `TRUNCATE` of the second, or for a label that had loaded only the first, it reported a plain duplicate. The suggested `CLEAN LABEL` named a random label.
- **Cause:** `DuplicateLabelCheck` got the request of the first table's `INSERT`, with that statement's generated label.
- **Fix:** It checks each table that has rows, under the transaction's label, and names the affected ones if they differ.
- **Test:** `ExplicitTransactionTest.repetitionSaysWhichTablesHaveLostTheRows` and `labelOfOneTableDoesNotAnswerForAnother`.
