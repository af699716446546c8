# OPERATOR-40: after a recovery, a retry was not told that its rows were removed

- **Found by** an independent tester (a model) of the operator's tools, as a lead.
- **Symptom.** The reply was `FINISHED` without the notice that the original cluster would have given.
- **Causes.** The export trusted a table's events, which omit temporary partitions and removals at earlier levels. It skipped loads that were not yet visible, and a
  label's other tables. `--accept DROPPED_PARTITION` marked no label. An imported load lists no partitions, so it counted as empty when one was removed later.
- **Fix.** The export looks up every load in each of its tables. A recovery marks the labels of a table whose partition it empties. Any later removal of a partition
  may concern an imported load.
- **Cost.** An export of version 3 reads each label's transaction, which was measured earlier as about six times slower. More retries are told that rows
  "may have" been removed although they are stored.
- **Test.** `LabelInheritanceTest`, `ManifestRoundTripTest` and `RecoveryTest.retryLearnsThatRecoveryEmptiedAPartitionOfItsTable`.
- **Remains.** The notices need feature level 3; see [OPERATOR-7](operator-7.md).
