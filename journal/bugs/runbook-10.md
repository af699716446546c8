# RUNBOOK-10. `DROP OBSERVER` removes a voter

Found by an independent tester (a model) of the runbooks. The next failure of one coordinator left no master.

- **Cause:** The request to the master omitted the role. `ADD OBSERVER` demoted a voter likewise.
- **Fix:** The master refuses both statements for a voter's address. `DROP FOLLOWER` still removes either kind.
- **Cost:** `AdminRequest` has a new field, which a master of an earlier release ignores.
- **Test:** `CoordinatorRemovalTest.keepsServingAfterRefusedDrop`. The new assertions were not run before the fix.
