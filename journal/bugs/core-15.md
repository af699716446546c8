# CORE-15: a master that alone could not reach a minority of the nodes kept its role

- **Found by** an independent tester (a model) of the core.
- **Symptom.** With the master cut off from two of five nodes, all coordinators refused the loads of tablets with two replicas there.
- **Cause.** Other voters probed dead nodes, and the master handed over, only if most nodes were dead.
- **Fix.** Every dead node is probed. After 10 s the master hands over to a voter that reaches such a node and all live ones. It does not if
  a dead node answers its own probe, since that node would be dead for each successor too.
- **Cost.** Four small calls a second from each coordinator while a node is dead, and one change of master.
- **Test.** `PersistentFaultTest.masterWithoutRouteToMinorityOfNodesHandsOverOnce`.
