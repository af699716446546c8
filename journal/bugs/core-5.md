# CORE-5: under continuous loads, a slow node kept new replicas from voting

- **Found by** an independent tester (a model) of the core.
- **Symptom.** A slow node could not be decommissioned or refilled until the loads stopped.
- **Cause.** Repair waited for the slowest reply, and loads had raised the visible version above the evidence by then.
- **Fix.** After a refusal, repair asks only the fast nodes again. If the slow node's own evidence is needed, and only newer loads
  are in the way, `CommitGate` holds the table's commits back until it has answered. Replay is unchanged.
- **Cost.** While a slow node gains replicas, its tables' commits pause for one to three of its round trips: at most 5 s, and a
  quarter of the time. A held commit whose majority included the replaced replica is refused; small loads are repeated, and a
  large one can fail retryably.
- **Test.** `PersistentFaultTest.decommissionsSlowNodeUnderLoads`, `movesReplicaToSlowNodeUnderLoads` and
  `refillsSlowNodeUnderLoads`; `RepairProgressTest.decommissionsSlowNodeUnderLoads`.
