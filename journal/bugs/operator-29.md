# OPERATOR-29 and OPERATOR-30: a manifest omitted three kinds of state of feature level 3

- **Found by** the project's own review, and by an independent tester (a model) of the operator's tools.
- **Symptom.** After a recovery, a JSON load with a column's former name stored NULL. The empty table of an unfinished `CREATE TABLE AS SELECT` stayed, so a
  repetition with `IF NOT EXISTS` succeeded without rows. A renamed table with a pre-commit neither reserved its former name nor could return to it.
- **Cause.** Each field was added to the image without the manifest, and no test compared the two.
- **Fix.** Version 3 has `former_column_names`, `loader_txn_id`, and a transaction's names. Version 1 lists an unfinished table as dropped.
- **Cost.** None; version 3 was not yet released.
- **Test.** `RecoveredStateTest` and the long `UnfinishedTableRecoveryTest`. `ManifestRoundTripTest` exports and imports generated catalogs and histories,
  and fails for any field of the image that is neither kept nor listed as omitted.
- **Remains.** Version 1, which an export writes until a cut-over is final, has no field for the names: a previous coordinator must be able to read it.
- **A regression, before any release.** The master took a pre-commit's stored name as proof that it knew its sums, so it accepted loads into the sums of a
  recovered one. It now checks for an adoption first. `LaterChangeRecoveryTest` found it; the case in `RecoveredStateTest` was written with the fix.
