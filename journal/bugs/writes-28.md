# WRITES-28: the header row of a concatenated CSV file was stored

- **Found by** an independent tester (a model) of the write path.
- **Symptom.** `cat a.csv b.csv` into text columns got `Success`, and stored the second header row.
- **Cause.** `CsvRowReader` looked for column names only in the first record.
- **Fix.** A row that repeats the input's header row is rejected. In another order it fails the load, because the later rows have that order too.
- **Cost.** One comparison with the header's names for each row. A data row that consists of exactly those names is refused.
- **Test.** `FieldMappingTest.namesCauseOfFailure`.
- **Not changed.** With a single field, or in an input that starts without a header row, such a row is plausible data and is stored.
