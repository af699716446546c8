# RB3: a bad number inside IF or CASE was stored as NULL

- **Found by** a review of the project's records, and shown by an independent tester (a model) under stress.
- **Symptom.** `grams=if(unit='kg',amount*1000,0)` stored NULL for `12x` in strict mode.
- **Cause.** `StrictChecks` skipped conditional functions entirely.
- **Fix.** It checks the conversions and date functions of the branch that a row chooses.
- **Cost.** Such rows are now rejected.
- **Test.** `FieldMappingTest`, with cases in both of its files.
- **Remains.** A conversion that fails in the condition itself is NULL, as in SQL.
