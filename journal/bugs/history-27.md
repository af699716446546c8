# HISTORY-27: `DROP TEMPORARY PARTITION` bypassed the recycle bin

- **Found by** an independent tester (a model).
- **Symptom.** The statement purged loaded rows at once, without `FORCE`, although the manual promised a day to recover dropped data.
- **Cause.** It shares its command with the clean-up of `INSERT OVERWRITE`, whose partitions nobody could recover.
- **Fix.** From level 4, replay recycles a temporary partition that a user has added and loaded. `RECOVER PARTITION` returns it as a temporary one with its
  base versions, so a later `REPLACE PARTITION` still detects loads. At level 3 the statement refuses a partition with rows unless it has `FORCE`.
- **Test.** `replacement.test`.
