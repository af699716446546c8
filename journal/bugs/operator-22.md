# OPERATOR-22: DECOMMISSION counted a node that had never registered

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The statement was accepted, and could never end.
- **Cause.** Replay counts every node that is not decommissioning.
- **Fix.** The master first counts without the nodes that have never registered or are past `dead_node_grace_period`
  (`DecommissionCheck`).
- **Cost.** A script must wait until an added node is alive before it decommissions the one that it replaces.
- **Test.** `PersistentFaultTest.refusesDecommissionThatNeedsUnregisteredNode`.
