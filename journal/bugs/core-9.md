# CORE-9: an empty partition was never repaired once its nodes were dead

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Every load into it was refused, and the nodes never left.
- **Cause.** Repair needed a source even for version 1.
- **Fix.** A tablet without a visible version or an unfinished load gets new replicas without a source.
- **Cost.** None.
- **Test.** `PersistentFaultTest.recreatesEmptyTabletOfDeadNodes`; `keepsReplicasOfDeadNodesThatHoldTheOnlyRows` guards the
  opposite case.
- **Remains.** `TRUNCATE` still keeps such a partition. Decommission its dead nodes, or wait for `dead_node_grace_period`.
