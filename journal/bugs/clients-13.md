# CLIENTS-13: four kinds of object were dumped, and did not restore

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A table with a hidden sequence column, a table of one-digit values, a view with a comment, and a table of more than 4,096 partitions.
- **Cause.** `SELECT *` omits the hidden column. An INSERT of 1 MiB had more than a million tokens. The comment ended the dump's executable comment.
  `SHOW CREATE TABLE` exceeded the limit of one statement.
- **Fix.** Column listings show the sequence column as `INVISIBLE`, for which both programs name all columns. The token limit is 1 Mi. Views print
  without comments. Further partitions print as `ALTER TABLE` statements.
- **Cost.** Tools that list columns now see `__DORIS_SEQUENCE_COL__`. Further partitions are restored one journal entry at a time.
- **Test.** `ClientProgramTest.dumpRestoresSequenceValuesAndMeaningOfViews` and `dumpOfOneDigitValuesRestores`, both seen failing. `ViewPrinterTest`
  and `TableDefinitionTest.printsPartitionsBeyondTheLimitOfOneStatementAsAdditions` were written with the fix.
