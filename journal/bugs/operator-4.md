# OPERATOR-4: one table definition made every backup unusable

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A recovery stopped for a table without key columns, or with a range partition for NULL.
- **Cause.** The printed DDL decoded to another definition: a key was inferred, and a lower bound at the type's minimum became no bound.
- **Fix.** The printer marks both cases with a property. Manifests of version 2 keep their bounds, and those of version 1 do if another partition holds NULL. For old backups the nodes show that a table has no key. `ExportCheck` reads each export back before it replaces the previous one.
- **Cost.** An export parses its file once more.
- **Test.** `StoredDefinitionTest`, `TableDefinitionTest`, `RepeatedRecoveryTest` and `ManifestReaderTest`.
- **Remains.** From version 1, a range that starts at the minimum also accepts NULL if no other partition does. `ExportCheck` validates every line, but compares only the tables' schemas with the original.
