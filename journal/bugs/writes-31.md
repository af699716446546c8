# WRITES-31: a repeated header row that differed in spaces or case was stored

- **Found by** an independent tester (a model) of the fix for WRITES-28.
- **Symptom.** After the header `k,v`, the row `V,K` was stored, and the later rows went into swapped columns.
- **Cause.** `CsvRowReader` compared exact texts, although it maps the first header by normalized names.
- **Fix.** It compares normalized names.
- **Cost.** In an input with a header row, the last value of each row is normalized if it has at most 256 bytes.
- **Test.** `FieldMappingTest.namesCauseOfFailure`.
