# CORE-23: a coordinator without a route to the nodes stayed ready beside a second fault

- **Found by** an independent tester (a model) of the fix of [CORE-21](core-21.md), which caused it.
- **Symptom.** A follower reaches no node, while one node loses large packets from all coordinators. The follower's `/api/ready` is 200, and its queries fail.
- **Cause.** A coordinator was unready only while another reached all live nodes. The status said whether a peer missed nodes, but not how many.
- **Fix.** Each heartbeat also says whether its sender reaches half of the live nodes and a majority of each tablet's replicas. A coordinator
  that does not is unready while another does, so a fault of the nodes still leaves all ready. Peers of earlier releases count as before.
- **Cost.** One more field in the heartbeat. Each coordinator that misses a node scans the placement every 3 s.
- **Test.** `PersistentFaultTest.coordinatorWithoutRouteIsUnreadyIfOthersMissOneNode`; `coordinatorsStayReadyIfAllMissSecondNodeLater` guards
  the opposite case.
