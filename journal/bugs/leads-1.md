# LEADS-1: a load that was forwarded to a paused coordinator committed late

**Found by:** an independent tester (a model) of the earlier testers' leads.

**Symptom:** (a) After `CLEAN LABEL ... FORCE` during the pause, one request was stored twice. (b) Of two pipelined loads, the
first got `Unknown` and later overwrote the second.

**Cause:** Only its label stops an old forward. `HttpConnection` went on to the next pipelined request after an unknown outcome.

**Fix:** For (b), a connection closes after an HTTP 503, so the later requests never run.

**Cost:** A client reconnects after each 503.

**Test:** `HttpServerTest.runsNoPipelinedRequestAfterUnknownOutcome`.

**Remaining:** (a) is open, and no fix was tried. The master would have to refuse a load that was received before a forced release
of labels.
