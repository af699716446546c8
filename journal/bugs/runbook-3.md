# RUNBOOK-3: rows on a silent node were called lost, and discarding them destroyed other loads

**Found by** an independent tester (a model) of the runbooks.

**Symptom.** Two decommissioning nodes paused for 12 s. The alert advised `ADMIN DISCARD LOST ROWS`, which succeeded, and a second
pre-committed load lost its only copies too.

**Cause.** One predicate, `isDraining`, stood for both "its replicas should move" and "it will not return". It holds at once for a
decommissioning node, and in a repair also for the source of a move. The discard then quarantined the silent replicas, whatever else they held.

**Fix.**

- `NodeMonitor.isExpired` holds only for a node that is dropped, or dead for `dead_node_grace_period`. The alerts, the statement and
  `TabletState.mayReturn` use it, and with that the advice to truncate.
- The statement is refused while the expired nodes may hold the only copy of a pre-committed load in a lost tablet, and names that load.
- The repair quarantines nothing while that is true of any load that was not discarded. Two committed loads cannot refuse each
  other's statement, or neither could be discarded, so the tablet waits until both are.

**Cost.** Decommissioning a dead node no longer shortens the wait before a discard. The grace period starts again at a failover.

**Test.** `SilentNodesTest`; its first two tests failed before the fix.
