# CORE-7: rebalancing filled a smaller disk, relieved it and filled it again

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Usage swung between 77% and 100% without any load.
- **Cause.** Moves were planned by replica count, without their bytes.
- **Fix.** Each move is admitted with the replica's observed size and the clones under way (`DiskHeadroom`), up to 5 points below
  the watermark. A node that had no room is offered no move for 10 minutes, unless space is freed. Repair and new partitions
  prefer nodes with room.
- **Cost.** A disk within 5 points of the watermark gets no replicas for balance while another is below that.
- **Test.** `RepairProgressTest.keepsSmallerDiskNearWatermark`.
- **Remains.** The later size of a new partition is unknown, so loads can still take a small disk above the watermark. It is then
  relieved. `NearlyFullDisksTest.relievesDiskBeforeLoadsExceedWatermark` is expected to fail.

**Later failures of the tester's script.** The small disk reached 95.6%, and replicas kept moving. That repeats if the other nodes' file system
reports 93%, and not at 70%. Clones took 7% more space than their reported size, which the margin had hidden; admission now adds an eighth.
And once all disks were above 85%, balance filled a node up to the very limit above which it is relieved. It now stops
halfway between the emptiest disk and that limit (`NearlyFullDisksTest.balanceLeavesMarginBelowWatermarkIfAllDisksAreNearIt`).
