# HISTORY-4: a coordinator without a route to the nodes stopped loads on all coordinators

- **Found by** an independent tester (a model) of clients' histories under faults.
- **Symptom.** The small loads of the tables that it owned failed after 30 s everywhere, with no alert, and it stayed ready.
- **Cause.** Ownership needed only its heartbeat and its answer to a probe, and neither involved the nodes.
- **Fix.** Each coordinator probes the live nodes (`NodeProber`). If one answers the master but not this coordinator, it
  fails its peers' probes, so they take their forwarded loads back and commit them. It also raises an alert. If most nodes are
  unreachable, `/api/ready` is 503 and connectors are no longer sent to it.
- **Cost.** Up to 32 small calls a second from each coordinator. Forwarded loads wait about 6 s when the fault begins, longer
  above 32 nodes. While it lasts, that owner's tables are grouped on each coordinator.
- **Test.** `PersistentFaultTest.loadsBesideCoordinatorWithoutRouteToNodes`,
  `RepairProgressTest.loadsBesideFollowerWithoutRouteToNodes`.
- **Remains.** The alert needs feature level 2.

See [follower-minority-links](follower-minority-links.md) for a coordinator that misses fewer than half of the nodes,
and [CORE-21](core-21.md) for a fault that affects all coordinators.
