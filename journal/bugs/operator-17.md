# OPERATOR-17: a recovery restored a shorter retention

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The master dropped partitions that a later `dynamic_partition.start` had kept.
- **Cause.** Later properties are lost, and the master applies the restored ones within seconds.
- **Fix.** A partition with rows that the restored rule would drop is the risk `EXPIRED_PARTITION`.
- **Cost.** The operator must also accept it for partitions that expired after the backup and are still in the recycle bin.
- **Test.** `RecoveredStateTest`.
- **Remains.** If the earlier rule drops nothing yet, the nodes have no trace of the change, and the rule applies from then on. No fix is possible, as for [RA5](ra5.md). `LaterChangeRecoveryTest.laterRetentionIsKept` is expected to fail.
