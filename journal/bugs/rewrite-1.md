# REWRITE-1: a switch replaced an intact partition by a lost copy

**Found by** an independent tester (a model) of [rewrites](../rewrites-test.md).

**Symptom.** Six tables with one replica were being rewritten when a node lost its disk. Five had no row on it, and still answered. Then all jobs ended as `FINISHED`, and four of those five had lost tablets for good.
With three replicas, the same switch could have left fewer copies than a load needs. If the table was being loaded, the job instead retried for ever.

**Cause.** Replay compares the versions of source and target, but the journal does not know what the nodes still have. Nothing reads a target, and in a change of the definition it waits for the whole table's copy, which takes hours.

**Fix.** Before each attempt to switch, `TargetAudit` asks the nodes for the targets' replicas. The switch waits until each tablet has a majority with the visible version.
If no replica has it and none can return, the partition is copied again. A write to a target that fails for its replicas starts the same audit.

**Cost.** One call for each node and 4,096 tablets, outside the hold. A disk that fails between the audit and the switch is like one that fails just after it.

**Test.** `RewriteFailoverTest.partitionIsCopiedAgainIfItsCopyIsLost`.
