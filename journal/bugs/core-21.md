# CORE-21: a fault of two of three nodes made every coordinator unready

- **Found by** an independent tester (a model) of [CORE-18](core-18.md)'s fix, which had introduced it for lost replies.
- **Symptom.** Two nodes lost their large packets. All coordinators answered `/api/ready` with 503, so a load balancer had no backend,
  although every load and query succeeded.
- **Cause.** A coordinator that missed most nodes was unready even if all others missed them too. Lost large requests had the same effect.
- **Fix.** Unreachable nodes make a coordinator unready only while another one serves and reaches all live nodes.
- **Cost.** A coordinator without a route to the nodes stays ready for one more round of probes, up to 3 s. Until [CORE-23](core-23.md) was fixed, it stayed
  ready if every other one missed a live node too.
- **Test.** `PersistentFaultTest.coordinatorsStayReadyIfAllMissMostNodes`.
