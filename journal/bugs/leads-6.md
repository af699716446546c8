# LEADS-6: /api/query reported plain success for a write that was not visible

Found by an independent tester (a model) of earlier testers' leads. A later query lacked the row.

**Cause.** The route discarded the statement's result.

**Fix.** The reply has the label, status and txnId in `info`, as the MySQL port does.

**Cost.** None.

**Test.** `WriteOutcomeTest.httpStatementReportsLabelAndStatus`; `ConcurrentWriteTest`, which is tagged `long`.
