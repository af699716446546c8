# WRITES-23: a full row beside pre-committed partial updates can become too large to read

- **Found by** an independent tester (a model) of WRITES-12's fix, by reading. A run on real processes confirmed it.
- **Symptom.** Twelve pre-committed partial updates of 1 MB and a later INSERT of 5 MB are all accepted. After the commits, `SELECT *` fails.
- **Cause.** `RowSizeRule` applies only to writes that keep stored strings, so `KeyConflicts` learns nothing of a full row.
- **Remains.** No fix was tried. Full rows with long values would have to send their `EnlargedRows` too, without a lookup.
- **Test.** `KeyConflictTest.keepsRowReadableThatPrecommitsAndFullRowFill` is expected to fail.
