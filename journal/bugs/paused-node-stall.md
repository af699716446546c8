# A partition stood still for over 5 s beside pausing nodes

- **Found by** the [test of the write path](../write-path-test.md): 8 refusals and 4 `Publish Timeout` in 562 loads, while one node after another paused for 2.6 s beside a decommissioning.
- **Reproduction.** In the simulator, only if a node resumes with gaps, as after a writer has left it out. Then 64 to 71% of the loads took over 1 s: at most 2.9 s without moves, and 5.8 s with them.
  It was not repeated on real processes.
- **Cause.** While the next node pauses, visibility needs the replica with the gap. Each step of its repair first awaited the replies of all live nodes, including the paused one.
- **Fix.** A repair that waits 50 ms for a minority lets `VoterCatchUp` run, which publishes and clones without that minority. About 10% of the loads now take over 1 s, and none over 3 s.
- **A wrong first fix** always planned without the straggler. If that node had the only complete replica, the catch-up found no source and never waited for one.
- **Tests.** `PausedNodesTest`, and `RepairUnderLoadTest.votersCatchUpFromSlowSourceWhileNewReplicaIsBeingCloned`.
- **Remains.** A clone whose source pauses waits for that pause, because a replica takes one clone at a time (C4).
