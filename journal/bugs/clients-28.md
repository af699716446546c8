# CLIENTS-28: a JSON field that columns also assigns lost its column's rules

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With `v=trim(v)`, `true` was stored as `1` in a text column, and the string `"12"` as a number in a JSON column.
- **Cause.** `ColumnMapping` chose the spelling of a JSON value by the type of the field, which such a field lacks.
- **Fix.** It chooses by the column of the field's name.
- **Cost.** None.
- **Test.** `FieldMappingTest.storesRows`.
