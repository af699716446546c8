# OPERATOR-16: a retry into a temporary partition was `FINISHED` without rows

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After a recovery the partition was gone, and its labels were still taken.
- **Cause.** As in OPERATOR-9.
- **Fix.** Manifest version 3 keeps the partition.
- **Cost.** None.
- **Test.** `RecoveredStateTest`.
- **Remains.** Below level 3, and before a cut-over is final, the rows are in the recycle bin.
