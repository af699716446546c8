# RUNBOOK-12: a node that was added again stopped a recovery

- **Found by** an independent tester (a model) of the runbooks.
- **Symptom.** `adopt fence` failed with `WRONG_NODE`.
- **Cause.** Each address had to have the id in the manifest.
- **Fix.** A later id replaces the listed node and its replicas. Without `--recover` it stays an error.
- **Cost.** None.
- **Test.** `ChangedNodeRecoveryTest`.
