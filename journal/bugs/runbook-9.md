# RUNBOOK-9: loads that failed early were in no metric

- **Found by** an independent tester (a model) of the runbooks.
- **Symptom.** `YardmasterLoadsFailing` could not fire for a missing table, privilege or password.
- **Cause.** Only a load that had begun was counted.
- **Fix.** A Stream Load that fails before it begins, or whose credentials are refused, counts as `fail`.
- **Cost.** Loads with wrong passwords can fire the alert.
- **Test.** `RepairProgressTest.countsEachFailedLoadOnce`.
- **Remains.** An INSERT that fails before its load begins counts only as a failed statement.
