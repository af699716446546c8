# RB6: replicas could hold different rows at one version, undetected

- **Found by** a review of the project's own records.
- **Symptom.** An old disk that had published a discarded load returned, and served its rows.
- **Cause.** Repair compared only versions.
- **Fix.** Repair lists the rowsets. It quarantines a replica with rows of a discarded transaction if a voter has the empty
  rowset, and a returned one also if the voters have compacted that version (`DiscardedRowsDetector`). The background check of RA8
  raises an alert for any other difference.
- **Cost.** Larger replies to repair, and possibly one needless clone after a discard.
- **Test.** `PrecommitDurabilityTest.discardedRowsDoNotReturnWithDiskThatHadPublishedThem`.
- **Remains.** Such a replica can be read until the background check reaches it, if its node compacts the rowset before repair
  sees it, or if it returns as a current voter. The same holds for a diverged replica that a failover forgets at feature level 1.
