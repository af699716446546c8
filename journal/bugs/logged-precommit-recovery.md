# After a recovery, a repeated commit loaded a logged pre-commit twice

- **Found by:** an independent tester (a model) of shared redo logs.
- **Symptom:** Three loads were pre-committed and exported. One committed, and the journal was lost. The recovery gave all three the same `AMBIGUOUS_TRANSACTION`, and after `--accept` the senders' repeated commits left 60,001 rows instead of 40,001. Before shared redo logs, the same steps needed no `--accept` and were exact. The advice was to abort a load whose rows are in the table, but no command shows a logged load's rows, and `adopt run` printed only ten of the findings.
- **Cause:** The rows are written under their group's `txn_id`, and only the lost journal knew the group's members.
- **First fix:** `JournaledPrecommitRecovery` looks for a sample of the rows in a DUPLICATE table. That was evidence and no proof, so `--accept` was still needed, and other key models were not examined. It remains for manifests of level 3.
- **Fix:** The group's transaction lists its members in a [commit log](../commit-logs.md) on the nodes.
- **Test:** `CommitLogRecoveryTest`; `JournaledPrecommitExportTest` for the samples.
