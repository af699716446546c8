# RUNBOOK-2: a disconnected coordinator silenced alerts

- **Found by** an independent tester (a model) of the runbooks.
- **Symptom.** No rule fired for a dead node or for that coordinator.
- **Cause.** The rules took the minimum over the stale gauges of [RUNBOOK-1](runbook-1.md).
- **Fix.** Those gauges are NaN, which `min` and `max` skip. `YardmasterCoordinatorDisconnected` reports the coordinator.
- **Cost.** None.
- **Test.** `alerts-test.yml` and `StaleExportTest`.
