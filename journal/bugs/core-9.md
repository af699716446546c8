# CORE-9: an empty partition was never repaired once its nodes were dead

- **Found by** an independent tester (a model) of the core.
- **Symptom.** Every load into it was refused, and the nodes never left.
- **Cause.** Repair needed a source even for version 1.
- **Fix.** A tablet without a visible version or an unfinished load gets new replicas without a source.
- **Cost.** None.
- **Test.** `PersistentFaultTest.recreatesEmptyTabletOfDeadNodes`; `keepsReplicasOfDeadNodesThatHoldTheOnlyRows` guards the
  opposite case.
- **By design.** As for any tablet, that repair starts after `dead_node_grace_period`, or once the dead nodes are decommissioned. `TRUNCATE`
  keeps an unused partition, and so does not shorten the wait.
