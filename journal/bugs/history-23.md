# HISTORY-23: `INSERT OVERWRITE` ignored partitions that were added while it ran

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Two overlapping overwrites of a whole table with automatic partitions both succeeded, and left the rows of both. A load into a
  new partition passed `overwrite_rejects_loads`.
- **Cause.** The replacement and the fence named only the partitions of the statement's snapshot.
- **Fix.** With no commit in flight, the master refuses the overwrite of a whole table if it would keep a used partition. Without a list of
  partitions, the fence covers all regular ones of the table. Records and replay are unchanged.
- **Cost.** All commits wait for two journal round trips at the end of such an overwrite. It now also conflicts with a load into a new partition.
- **Test.** `refusesOverwriteOfTableBehindCommitIntoKeptPartition` and `fenceOfTableCoversPartitionThatItDoesNotList` in `CommandPreconditionTest`.
  `FencedOverwriteTest` had relied on a load that passed the fence. It now expects that load to fail, and fills its new partition by a replacement.
