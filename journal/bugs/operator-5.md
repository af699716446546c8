# OPERATOR-5: a default from 0.1.0 made every backup unusable

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `adopt` stopped with `Invalid value 'Infinity'`.
- **Cause.** Manifests were decoded with the rules for new tables.
- **Fix.** `DefinitionOrigin.STORED` skips the later rules for defaults, partition keys and `dynamic_partition.replication_num`. Executable comments in stored text stay comments.
- **Cost.** None.
- **Test.** `StoredDefinitionTest`.
- **Loads.** A load that relied on such a default failed, or stored NULL. `ColumnValues` now accepts a column's own default; see `StoredDefaultTest`.
  `CREATE TABLE` still refuses these defaults by name, also in the restore of a SQL dump.
