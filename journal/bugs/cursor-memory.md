# One connection's cursors filled the memory of all sessions

**Found by** an independent tester (a model), as a lead.

**Symptom.** After one connection had left about 500 cursors open on a coordinator with 256 MiB, no other connection could open one.

**Cause.** Cursors, prepared statements and their long data took `session_state` without a share for each client.

**Fix.** They count toward a fair share of their connection and of their user, so the largest holder is rejected first.

**Cost.** One connection can use three quarters of `session_state`, and one user 15/16.

**Remains.** Many leaking connections of one user still use up that user's share (`MemoryTreeTest.leavesSessionMemoryBesideManyLeakingConnections`).

**Test.** `OverloadTest.leavesSessionMemoryBesideCursorsOfOneConnection`, which was seen failing.
