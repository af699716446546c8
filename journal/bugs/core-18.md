# CORE-18: a coordinator that lost only large replies of nodes kept its tables

- **Found by** an independent tester (a model) of HISTORY-11's fix.
- **Symptom.** Partial updates that read stored rows took 25 s or failed after 30 s, also on the healthy coordinators. No row was lost.
- **Cause.** A node probe had a large request and a small reply.
- **Fix.** Once a read or write has had no reply for 2 s (`StallDetectingStorageClient`), the node's probe is a scan of 100 missing replicas,
  whose refusal names each of them, until one is answered. [HISTORY-4](history-4.md)'s fix does the rest. Other probes stay as they were,
  so that an idle node counts no failed fragments.
- **Cost.** One refused fragment for each slow call, at most one a second for each node.
- **Test.** `PersistentFaultTest.reportsCoordinatorThatLosesLargeReplies`: the alert, readiness, the peers' loads and health checks,
  and recovery. It sends no partial update, because simulated loads cannot read stored rows.
- **Remains.** The fault is noticed only after it has delayed a call.
  No fix was tried: the probe with a large reply is a refused scan, which an idle node would count as a failed fragment.
