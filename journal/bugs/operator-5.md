# OPERATOR-5: a default from 0.1.0 made every backup unusable

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `adopt` stopped with `Invalid value 'Infinity'`.
- **Cause.** Manifests were decoded with the rules for new tables.
- **Fix.** `DefinitionOrigin.STORED` skips the later rules for defaults, partition keys and `dynamic_partition.replication_num`. Executable comments in stored text stay comments.
- **Cost.** None.
- **Test.** `StoredDefinitionTest`.
- **Remains.** A load that relies on a default of NaN or Infinity still fails.
