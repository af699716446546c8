# HISTORY-27: `DROP TEMPORARY PARTITION` bypassed the recycle bin

- **Found by** an independent tester (a model).
- **Symptom.** The statement purged loaded rows at once, without `FORCE`, although the manual promised a day to recover dropped data.
- **Cause.** It shares its command with the clean-up of `INSERT OVERWRITE`, whose partitions nobody could recover.
- **Fix.** From level 4, replay recycles a temporary partition that a user has added and loaded. `RECOVER PARTITION` returns it as a temporary one with its
  base versions, so a later `REPLACE PARTITION` still detects loads. At level 3 the statement refuses a partition with rows unless it has `FORCE`.
- **Test.** `replacement.test`.

## A second drop unlinked another partition

- **Found by** another independent tester (a model), before the release.
- **Symptom.** Several clients ran `DROP TEMPORARY PARTITION IF EXISTS t, ADD TEMPORARY PARTITION t ...` at once. The table then had several live partitions named `t`,
  of which statements reached one, and `yardmaster export` failed from then on.
- **Cause.** A late drop found its partition, now in the recycle bin, and unlinked it again by name and keys. That removed the new partition of the same name from the table's index.
- **Fix.** Replay skips a recycled partition, as it skips a purged one. No temporary partition is recycled below level 4, so old records are not affected.
- **Test.** `ReplacementReplayTest`.
