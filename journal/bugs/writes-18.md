# WRITES-18: a CREATE TABLE AS SELECT that timed out blocked its retries

- **Found by** an independent tester (a model) of the write path.
- **Symptom.** With two of three nodes paused, the statement left its table, and `IF NOT EXISTS` got error 1213 from then on.
- **Cause.** Only a failure of the load dropped the table, and not one of the wait for its replicas.
- **Fix.** The statement also drops a table that has its own `loader_txn_id` after the creation has failed.
- **Cost.** None.
- **Test.** `ConcurrentWriteTest`, which is tagged `long`. It was not run before the fix; the tester's script showed the bug.
- **Second fix.** The error for late replicas now names the table, so the statement drops it at every feature level. After any other failure of the creation, it
  aborts its `loader_txn_id`, and the master drops such a table even if it appears later (`CatalogChangeRaceTest.dropsTableThatIsCreatedAfterItsLoaderWasAborted`).
- **Limit.** Below level 3 no record marks the table, so one stays after a creation with an unknown outcome.
