# RC19: repair could fill a node until it exited

- **Found by** a review of the project's own records.
- **Symptom.** A node with about a million replicas exits at each start with a small heap.
- **Cause.** Repair and rebalancing ignored `max_replicas_per_node`.
- **Fix.** Rebalancing stops at the limit. Repair stops at twice the limit, which leaves room for failed nodes, and raises an
  alert.
- **Cost.** Beyond that, tablets lack a replica until a node is added or the setting is raised.
- **Test.** `PersistentFaultTest.stopsRepairAtTwiceTheReplicaLimit`.
- **Remains.** The frozen node's other defects under this id, in protocol/ERRATA.md.
