# CLIENTS-24: a load whose columns header lacked the key collapsed into one row

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `columns:"k",v` stored every row under the key NULL.
- **Cause.** An unknown name is a placeholder, and an omitted nullable column is NULL.
- **Fix.** `ColumnMapping` refuses a load that omits such a key column of a UNIQUE or AGGREGATE table, if it has an unused placeholder or no key
  column at all. It also refuses a column name in quotes.
- **Cost.** Such a load that means NULL must assign it.
- **Test.** `FieldMappingTest.namesCauseOfFailure`.
