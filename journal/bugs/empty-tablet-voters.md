# An empty tablet stayed at five voters, of which three were dead

- **Found by** a review of the repair code, and confirmed in the simulator.
- **Symptom.** All three nodes of an empty tablet died, and two others remained. Its loads were refused, although two of three replicas are a majority.
- **Cause.** Repair adds voters until a live majority lets it remove the dead ones. Two new ones among five are none.
- **Fix.** If no node can take another replica, repair demotes a gone surplus voter of an empty tablet.
- **Cost.** None.
- **Test.** `PersistentFaultTest.recreatesEmptyTabletOnMajorityOfItsReplicationFactor`.
