# CORE-3: committed loads did not become visible while many replicas moved

- **Found by** an independent tester (a model) of the core.
- **Symptom.** `Publish Timeout`, and then refused loads, during a decommission.
- **Cause.** Replay refuses `Visible` if a layout has changed since the evidence was counted. The master used the index at which
  the publication began, and replica changes were always in flight.
- **Fix.** `Publication` counts its majorities again in each newer image, without the confirmations of restarted nodes.
  `CommitGate` lets `Visible` wait for the table's changes in flight, and later changes for it. Replay is unchanged.
- **Cost.** During moves, a load can wait for one more journal write.
- **Test.** `PersistentFaultTest.publishesEachLoadOnceWhileManyReplicasMove`.
