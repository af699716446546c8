# HISTORY-11: a coordinator whose links lost large packets stalled its tables' loads everywhere

- **Found by** an independent tester (a model) of clients' histories under faults.
- **Symptom.** With an MTU mismatch on one follower, each small load of its tables took 15 s, or failed after 30 s, on the healthy coordinators.
- **Cause.** The probes of peers and of nodes were a few bytes long, and passed.
- **Fix.** After a connection to a peer breaks under a call, that connection must echo 10 KB before the peer gets more work. Node probes have 2 KB.
- **Cost.** Up to 64 KB a second from each coordinator. The loads that are forwarded when the fault begins still wait up to 15 s.
- **Test.** `PeerWatchdogTest`. The size of the node probe was checked only with the tester's script.
