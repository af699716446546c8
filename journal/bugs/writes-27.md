# WRITES-27: a renamed JSON key lost its JSON type

- **Found by** an independent tester (a model) of the write path.
- **Symptom.** With `x, doc=x`, `true` was stored as `1`, and the string `"12"` as a number.
- **Cause.** `ColumnMapping` chose a value's spelling by the field's own name.
- **Fix.** A field that is only copied gets the spelling of the columns that store it.
- **Cost.** None.
- **Test.** `FieldMappingTest.storesRows`.
- **Remains.** A field has one spelling. If an expression or another kind of column reads it too, it keeps the former one, which those
  need. Listing its path twice in `jsonpaths` gives both. Doing that in the reader was not tried.
  `WriteKnownIssuesTest.keepsJsonTypeOfKeyWithSeveralReaders` is expected to fail.
- **Not changed.** With `note=trim(note)`, a missing key is NULL and not the column's default. The default is a stored value and no input:
  `ts=from_unixtime(ts)` would fail on it, and `ifnull(note, 'x')` would change its result.
