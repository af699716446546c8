# A follower that could not reach two of five nodes stayed ready

- **Found by** an independent tester (a model), as a lead, and confirmed in the simulator.
- **Symptom.** The load balancer kept sending it loads, which waited until their timeout.
- **Cause.** Readiness needed half of the nodes, but a load needs a majority of each tablet's replicas.
- **Fix.** A coordinator is also not ready, and gets no connectors, if the nodes that it misses leave a tablet without a majority. That
  applies only while another coordinator reaches those majorities ([CORE-23](core-23.md)), so that a fault of two nodes cannot make all unready.
- **Cost.** Its clients of unaffected tables move too. During the fault it scans the placement every 3 s.
- **Test.** `PersistentFaultTest.followerIsNotReadyWithoutRouteToMajorityOfTablet`; `coordinatorsStayReadyIfAllMissMinorityOfNodes` guards the
  opposite case.
- **Remains.** A load that is sent to it all the same waits for its timeout. Failed probes do not end loads, because an overloaded node fails them too.
  `PersistentFaultTest.endsLoadOnFollowerWithoutRouteToMajorityOfTablet` is expected to fail.
