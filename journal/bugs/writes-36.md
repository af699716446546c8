# WRITES-36: strict mode stored NULL for some failed conversions

- **Found by** an independent tester (a model) of the clients and loads.
- **Symptom.** `cast(c*1000 as int)` out of range, and `from_unixtime(c,format)` of milliseconds, stored NULL under `Success`.
- **Cause.** `StrictChecks` covered only casts of text and calls that return a date, and no date function inside `NULLIF` or `COALESCE`.
- **Fix.** It covers explicit casts, date conversions with any result type, and both functions. A `COALESCE` fails only if its result is NULL.
- **Cost.** Such rows are now rejected.
- **Test.** `FieldMappingTest`, with cases in both of its files.
