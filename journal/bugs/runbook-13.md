# RUNBOOK-13: two recoveries leased the same txn_ids

- **Found by** an independent tester (a model) of the runbooks.
- **Symptom.** A sender's commit published another sender's load.
- **Cause.** Each recovery added the same margin to the manifest's next id.
- **Fix.** `IdRanges` derives the first id from the fence's epoch.
- **Cost.** Ids are larger.
- **Test.** `RepeatedRecoveryTest.secondRecoveryAllocatesOtherIds`.
- **Remains.** The ranges repeat after 128 recoveries from one manifest.
  No fix was tried, for the reason in [OPERATOR-10](operator-10.md).
