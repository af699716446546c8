# OPERATOR-10: two recoveries allocated the same column ids

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A new column showed another column's values.
- **Cause.** Each recovery added the same margin to the manifest's next id.
- **Fix.** `IdRanges` derives the first id from the fence's epoch.
- **Cost.** Ids are larger.
- **Test.** `RepeatedRecoveryTest.secondRecoveryAllocatesOtherIds`.
- **Remains.** The ranges repeat after 128 recoveries from one manifest.
  No fix was tried: `IdRanges` cycles through 256 ranges, two for each recovery, so that txn_ids stay exact as JSON numbers.
