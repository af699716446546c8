# WRITES-27: a renamed JSON key lost its JSON type

- **Found by** an independent tester (a model) of the write path.
- **Symptom.** With `x, doc=x`, `true` was stored as `1`, and the string `"12"` as a number.
- **Cause.** `ColumnMapping` chose a value's spelling by the field's own name.
- **Fix.** A field that is only copied gets the spelling of the columns that store it. If an expression or another kind of column reads it
  too, each text or JSON column that copies it gets its own spelling, as a `FieldVariant`.
- **Cost.** A batch holds such a field once more for each of those columns.
- **Test.** `FieldMappingTest.storesRows`.
- **Not changed.** With `note=trim(note)`, a missing key is NULL and not the column's default. The default is a stored value and no input:
  `ts=from_unixtime(ts)` would fail on it, and `ifnull(note, 'x')` would change its result.
