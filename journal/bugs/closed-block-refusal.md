# A commit that the master refused could be taken for an accepted one

- **Found by** the simulator, while pre-commit backups changed the timing of its seeds. It was not reproduced on real processes.
- **Symptom.** A coordinator's id block was closed during its load. The master refused the commit, and the load ended without an error, although its rows were not stored.
- **Cause.** The master journals a refusal as an abort. Replay records none for a `txn_id` in a closed block, so the reply had the state
  `UNKNOWN`, and writers treat every state but `ABORTED` as accepted. All refusals by the master shared this path.
- **Fix.** The master reports such a transaction as aborted, since it can never commit.
- **Cost.** None.
- **Test.** `CommitCheckTest.refusedCommitFromClosedIdBlockIsReportedAsAborted`.
