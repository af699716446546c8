# Loads are refused after two replicas of a young, busy tablet have moved (open)

- **Found by** the promise check (`refusals.py`, `check_lost_replicas`) as a delay, and then reproduced once on real processes without a fault.
- **Symptom.** A tablet got 1,800 versions in 108 s. After two of its three nodes were decommissioned together, its loads got
  `TOO_MANY_VERSIONS` for about 55 s. No acknowledged row was lost.
- **Cause.** While the source retains version 2 (`stale_rowset_retention`, 600 s), a first clone copies up to one rowset per version (C2),
  regardless of `max_rowset_count` (C4). The new replica merges 16 a second (P6), and refuses writes until it has fewer than 1,000.
  Optional moves avoid such partitions. Decommissioning and the relief of full disks do not, and `RepairPlanner.findPromotion` lets such a
  replica replace a healthy voter.
- **Not fixed,** and no fix was tried. The protocol cannot request a full clone. The promotion could wait for the merges, which would not help
  beside full or dead voters. That wait needs a bound: no reply reveals `max_rowset_count`, and a tablet that is loaded at its compaction rate
  might never get below it. The rule was found too late to be tested independently.
- **Test.** `ClonedRowsetsTest.loadsContinueWhileMajorityIsDecommissioned`, expected to fail. It passes if only one node is decommissioned.
