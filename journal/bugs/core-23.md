# CORE-23: a coordinator without a route to the nodes stays ready beside a second fault

- **Found by** an independent tester (a model) of the fix of [CORE-21](core-21.md), which caused it.
- **Symptom.** A follower reaches no node, while one node loses large packets from all coordinators. The follower's `/api/ready` is 200, and its queries fail.
- **Cause.** A coordinator is unready only while another reaches all live nodes. The status says whether a peer misses nodes, but not how many.
- **Remains.** Making a coordinator unready whenever it misses every node was considered. It would take all of them out of a load balancer if
  all nodes lose large packets, which is one fault instead of two.
- **Test.** `PersistentFaultTest.coordinatorWithoutRouteIsUnreadyIfOthersMissOneNode` is expected to fail.
