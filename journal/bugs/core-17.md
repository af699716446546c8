# CORE-17: a master that lost large packets called all nodes dead every 4 s

- **Found by** an independent tester (a model) of HISTORY-11's fix, which caused it.
- **Symptom.** Loads failed intermittently on all coordinators, and the master kept its role.
- **Cause.** The padded probe shared the heartbeats' connection, and blocked it until it timed out.
- **Fix.** Probes have their own connection. A master whose probes of live nodes fail for 10 s hands over to a voter whose probes pass.
- **Cost.** One more connection from each coordinator to each node.
- **Test.** `PersistentFaultTest.masterThatLosesLargeRequestsHandsOver`. The simulator has no connections, so only the tester's script checks the separate one.
