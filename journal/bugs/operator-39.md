# OPERATOR-39: a cluster at feature level 2 adopted a manifest of version 3

- **Found by** an independent tester (a model) of the operator's tools, as a lead.
- **Symptom.** With `bootstrap_feature_level=2`, `adopt run` succeeded. At that level, replay discards a label's `possibly_removed` and `replaced_table_ids`.
- **Cause.** Only replay compared the levels, and the imported image does not tell version 3 from version 2.
- **Fix.** `adopt run` and `adopt preload` compare the header with the cluster's level before they change anything. The error names the statement that raises it.
- **Cost.** None.
- **Test.** `AlteredTableExportTest` at level 2.
