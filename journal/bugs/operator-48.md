# OPERATOR-48: A recovery silently ignored the only loaded replica, which the backup listed as quarantined

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** A backup listed the empty replicas of an unchecked node as `QUARANTINED`. The node returned and took a load with `replication_num=1`. A recovery reported no risk and kept 500 of 1,000 rows.
- **Cause:** The versions of quarantined replicas were not read, and a partition at version 1 needs no usable majority.
- **Fix:** A loaded quarantined or corrupt replica of a partition that would stay empty is a `DROPPED_PARTITION`, or `TOO_FEW_REPLICAS` if the partition has other replicas. Its rows are not used by default, since it may have diverged.
- **Cost:** None.
- **Test:** `RetiredReplicaRecoveryTest.reportsALoadedReplicaOfAPartitionThatBecomesEmpty`.
