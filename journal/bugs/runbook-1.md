# RUNBOOK-1: a disconnected coordinator exported 0 pending tablets

- **Found by** an independent tester (a model) of the runbooks.
- **Symptom.** An operator who followed its gauge replaced the disk with the last copy of a load.
- **Cause.** The master's last status never expired, and was all zeros before the first heartbeat.
- **Fix.** The gauges are NaN, and `online_backend_num` is 0, without a status from the last 5 s.
- **Cost.** Dashboards have gaps while there is no master.
- **Test.** `StaleExportTest.reportsNoRepairStateWithoutAMaster`.
- **Remains.** The console still shows the last status, with its age if there is no master.
