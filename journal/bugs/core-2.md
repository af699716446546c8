# CORE-2: a lagging replica on a full disk blocked every change of its tablet

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Its replicas did not move, and a second node's failure stopped loads beside healthy nodes.
- **Cause.** `RepairPlanner` gave up after a refused command, before it considered a change of replicas.
- **Fix.** Changes of replicas come first. A voter that has failed its repairs for `dead_node_grace_period` is replaced, and so is
  a new replica after 30 s (`RepairFailures`). An interrupted move is kept only while its new replica can still catch up. Replay
  decides each removal as before.
- **Cost.** None.
- **Test.** `PersistentFaultTest.replacesDeadNodeBesideLaggingReplicaOnFullDisk` and
  `replacesVoterThatRefusesClonesForGracePeriod`; `RepairProgressTest.movesLaggingReplicaFromFullDisk`.
- **Remains.** The time of failures is kept in memory, and starts again with each master.
