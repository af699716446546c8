# RB6: replicas could hold different rows at one version, undetected

- **Found by** a review of the project's own records.
- **Symptom.** An old disk that had published a discarded load returned, and served its rows.
- **Cause.** Repair compared only versions.
- **Fix.** Repair lists the rowsets. It quarantines a replica with rows of a discarded transaction if a voter has the empty
  rowset, and a returned one also if the voters have compacted that version (`DiscardedRowsDetector`). The background check of RA8
  raises an alert for any other difference.
- **Cost.** Larger replies to repair, and possibly one needless clone after a discard.
- **Test.** `PrecommitDurabilityTest.discardedRowsDoNotReturnWithDiskThatHadPublishedThem`.

That left a replica readable if its node compacted the rowset before repair saw it, or if it returned as a current voter.

- **Cause.** An emptied node's replica keeps its id, so the old disk's replica looked like the current one.
- **Fix.** Before repair stages the empty rowset, it marks the tablet's replicas as outdated, and then replaces them one at a time
  (`OutdatedReplicaTracker`). No scan or clone names the old disk's replica after that, and it is dropped.
- **Cost.** One more clone for each replica of such a tablet. Without a spare node, the tablet has one copy fewer meanwhile, but at least two.
  Level 3 has a new kind of `ReplicaChange`, and `ClusterState.outdated_replicas`.
- **Test.** `PrecommitDurabilityTest.discardRetiresEveryReplicaThatLostDiskMayHold` and `returnedDiskNeverServesDiscardedRows`.
- **Remains.** Only the first fix covers a disk that returns before its replica is replaced
  (`replicasAreRetiredBeforeDiscardIsVisible` is expected to fail). Retiring the ids first is impossible: replay removes no replica
  before a voter has the discarded version. With fewer than three replicas, the replacement waits for a spare node.
  A recovery forgets this mark. A failover forgets it below level 3, and that of a diverged replica at level 1: those levels have no record for them.
