# CORE-16: all backups of a table's pre-commits filled the same three nodes

- **Found by** an independent tester (a model) of the fix for [RA2](ra2.md).
- **Symptom.** On nine nodes, pre-commits got `DISK_FULL` while six nodes were mostly empty.
- **Cause.** A backup got the nodes of the load's first tablet, which is nearly always bucket 0.
- **Fix.** A hash of the `txn_id` selects the bucket, among those whose fullest node has at least half as much free space as the best
  bucket's, or 32 GiB (`PrecommitBackupPlacement`).
- **Cost.** None.
- **Test.** `PersistentFaultTest.spreadsBackupsOverAllNodesOfPartition`, which was not seen failing, and `placesNoBackupOnNearlyFullDisk`.
- **Remains.** A backup stays on nodes of the load's first partition: it is never split, and rebalancing moves none.
  No fix was tried: the load needs those nodes anyway, and a backup is temporary.
