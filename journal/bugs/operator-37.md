# OPERATOR-37: a recovery missed the fifth column after an earlier recovery

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Its values were lost without `UNKNOWN_COLUMN` if no load had written the first four.
- **Cause.** The fix of [OPERATOR-31](operator-31.md) probed 4 ids of each range.
- **Fix.** It probes 32, as it does after the manifest's own ids and after each column that it finds.
- **Cost.** Up to 544 more columns in that scan.
- **Test.** The long `SkippedColumnIdRecoveryTest`.
- **Remains.** A column after 32 consecutive ids that no load wrote. No call lists the columns of a rowset, so the probe must end somewhere.
