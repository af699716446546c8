# LEADS-1: a load that was forwarded to a paused coordinator committed late

**Found by:** an independent tester (a model) of the earlier testers' leads.

**Symptom:** (a) After `CLEAN LABEL ... FORCE` during the pause, one request was stored twice. (b) Of two pipelined loads, the
first got `Unknown` and later overwrote the second.

**Cause:** Only its label stops an old forward. `HttpConnection` went on to the next pipelined request after an unknown outcome.

**Fix:** For (b), a connection closes after an HTTP 503, so the later requests never run. For (a), the master refuses a commit
with an attempt id that the label index has as committed, even if that label was released. After an unknown outcome, an INSERT is
advised to repeat with its label.

**Cost:** A client reconnects after each 503. The master reads each label once more.

**Test:** `HttpServerTest.runsNoPipelinedRequestAfterUnknownOutcome`, `CommitCheckTest.refusesCommittedAttemptAfterReleaseOfItsLabel`,
and `ConcurrentWriteTest`, which is tagged `long`.
