# LEADS-3: a repeated CREATE TABLE AS SELECT succeeded with an empty table

Found by an independent tester (a model) of earlier testers' leads. The first statement's coordinator had been killed.

**Cause.** Only that coordinator dropped the table.

**Fix.** From level 3 the table has a txn_id of its coordinator until its first commit. The master purges it once that id block has
closed. Meanwhile `IF NOT EXISTS` fails with error 1213. After an unknown outcome, the statement purges the table unless the load
has committed.

**Cost.** The repetition waits for `silent_coordinator_timeout` or the coordinator's restart.

**Test.** `CatalogChangeRaceTest.dropsOnlyUnloadedTablesOfClosedIdBlock`; `ConcurrentWriteTest`, which is tagged `long`.

**What remains.** Levels 1 and 2. If another client loads the new table first, it stays, with that client's rows.
