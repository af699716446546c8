# HISTORY-21: DDL followed its table across a concurrent swap

- **Found by** an independent tester (a model) of the core.
- **Symptom.** `DROP TABLE staging FORCE` beside `ALTER TABLE live REPLACE WITH TABLE staging` purged `live`. A delayed `TRUNCATE TABLE staging`
  emptied it, with a load that had been acknowledged after the swap.
- **Cause.** As in [WRITES-6](writes-6.md): a command carried only the table's id.
- **Fix.** `DROP TABLE`, `TRUNCATE`, `ALTER TABLE`, `INSERT OVERWRITE` and `RECOVER PARTITION` send the names that they resolved. The master refuses the command
  with error 1213 if a table has another name by then. `CommitGate` already orders it against swaps and renames, so this holds at every
  feature level, once both coordinators are upgraded.
- **Cost.** None.
- **Test.** `CommandPreconditionTest.refusesDropBehindSwapInFlight`. That each statement sends its names is shown only by the testers' scripts.
