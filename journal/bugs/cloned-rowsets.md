# Loads were refused after two replicas of a young, busy tablet had moved

- **Found by** the promise check (`refusals.py`, `check_lost_replicas`) as a delay, and then reproduced once on real processes without a fault.
- **Symptom.** A tablet got 1,800 versions in 108 s. After two of its three nodes were decommissioned together, its loads got
  `TOO_MANY_VERSIONS` for about 55 s. No acknowledged row was lost.
- **Cause.** While the source retains version 2 (`stale_rowset_retention`, 600 s), a first clone copies up to one rowset per version (C2),
  regardless of `max_rowset_count` (C4). The new replica merges 16 a second (P6), and refuses writes until it has fewer than 1,000.
  Optional moves avoid such partitions. Decommissioning and the relief of full disks do not, and `MembershipRules.findPromotion` let such a
  replica replace a healthy voter.
- **Fix.** A new replica with 500 or more unmerged rowsets replaces no voter that the tablet's writable majority needs. It still replaces
  a dead or lagging voter at once. The wait ends after 10 minutes (`PromotionDelays`), because a busy tablet might never get below that count.
- **Cost.** Such a decommissioning takes longer. With 1,500 versions on real processes, it took 79 s instead of 4 s, and none of 226 loads
  was refused instead of 98 of 284. Each master starts the 10 minutes again.
- **Test.** `DeferredPromotionTest`.
- **Remains.** No reply reveals `max_rowset_count`, so nodes with a value below 500 can still refuse loads.
  `ClonedRowsetsTest.loadsContinueWhileMajorityIsDecommissioned`, which sets it to 10, is expected to fail.
  Admission also still refuses a load that takes a version of its own while any one replica has 750 rowsets: 135 of 256 large two-phase loads
  got a retryable `Overloaded` in the same case. No fix was tried for that; `admitsUngroupedLoadBesideUncompactedClones` is expected to fail.
