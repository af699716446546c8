# CORE-24: a node that is full by its quota was not always relieved if all disks were above the watermark

- **Found by** the script of [CORE-2](core-2.md) on commit de79b371, in three of four runs. It had passed on an emptier file system on 168e2867.
- **Symptom.** The other nodes reported 95.2%, and the node with a small quota 96.2%. After 20 s, rebalancing had moved none of its replicas.
  `DECOMMISSION` moved them within a second, and repair and loads succeeded.
- **Cause.** The master judged a disk by its percentage alone, and both figures are within the usage limit of 97.5%. A node refuses writes
  below its `min_free_bytes`, which no heartbeat reveals.
- **Fix.** A disk above the watermark counts as 100% full for a minute after it has refused a clone with `DISK_FULL`, or until a clone
  succeeds (`DiskHeadroom`). A replica that has missed a load renews that refusal every second.
- **Caused by the fix,** and found by its independent tester (a model): the relief filled three other nodes until they refused writes too.
  A destination must now keep 1.5 times the free space of the refusing source.
- **Cost.** A disk above the watermark that refuses only one large clone gives replicas away too.
- **Test.** `relievesRefusingNodeIfDestinationHasMoreFreeSpace` and `fillsNoDestinationToFreeSpaceOfRefusingNode` in `NearlyFullDisksTest`.
- **Remains.** The master sees a refusal only after a load has committed without that node. It sees none if every loaded tablet of the
  node has a second full replica. A node with a higher `min_free_bytes` than the others is not relieved if they have as little free space,
  which looks like the harmful case. So the first fix's test, `relievesNodeThatRefusesWritesWithinUsageLimitOfOthers`, is now expected to fail.
