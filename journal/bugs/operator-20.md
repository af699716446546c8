# OPERATOR-20: an emptied cluster replaced the backup

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** After `ADD BACKEND` on a new journal, a scheduled export succeeded.
- **Cause.** The only guard was that the journal had no nodes.
- **Fix.** An export never replaces the manifest of another `cluster_id`.
- **Cost.** A cluster that is created again needs another output file.
- **Test.** `RecoveredStateTest`.
