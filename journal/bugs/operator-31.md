# OPERATOR-31: a recovery missed columns that were added after a forced recovery

- **Found by** an independent tester (a model) of the fix of [RA5](ra5.md).
- **Symptom.** The column's values were lost without `UNKNOWN_COLUMN`.
- **Cause.** A forced recovery, like one from a manifest, moves later column ids to another range, and the check probed only those after the manifest's `next_column_id`.
- **Fix.** It also probes the first 4 ids of the ranges of the last 8 recoveries, which follow from the nodes' epoch. So the backup may be from before or after.
- **Cost.** Up to 68 more columns in that scan.
- **Test.** The long `SkippedColumnIdRecoveryTest` has two recoveries from one backup. It was written with the fix, and not seen failing.
  The tester's script covers the forced recovery, and passes now.
