# CORE-18: a coordinator that loses only large replies of nodes keeps its tables

- **Found by** an independent tester (a model) of HISTORY-11's fix.
- **Symptom.** Partial updates that read stored rows take 25 s or fail after 30 s, also on the healthy coordinators. No row is lost.
- **Cause.** A node probe has a large request and a small reply.
- **Remains.** No fix was tried. The frozen node echoes nothing, so a probe would have to ask about enough real tablets.
- **Test.** `PersistentFaultTest.reportsCoordinatorThatLosesLargeReplies` is expected to fail.
