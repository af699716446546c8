# OPERATOR-28: undoing a swap after a recovery released a live table's labels

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After the successor was dropped and the replaced table renamed back, `CLEAN LABEL` released its labels, and a retry doubled rows.
- **Cause.** The manifest assigned each label only to the successor.
- **Fix.** Version 3 also names the replaced table, and an imported label counts for both.
- **Cost.** One more read for each such label in an export.
- **Test.** `RecoveredStateTest.replacedTableRegainsItsLabelsWhenItsSuccessorIsDropped` and `ManifestRoundTripTest`.
- **Remains.** Versions 1 and 2.
