# RE8: LOCK TABLES succeeded and locked nothing

- **Found by** a review of the project's records.
- **Symptom.** A load changed a table that another session had locked.
- **Cause.** The statement was accepted for dumps, and ignored.
- **Fix.** Only the forms of dumps are accepted. `READ` is refused. After `WRITE`, the session may insert, but every read of a table, also by
  `UPDATE`, is refused until `UNLOCK TABLES`.
- **Cost.** Scripts that used the ignored statement in another way get an error.
- **Tried and undone.** Commit a0c7366f refused a read under `READ LOCAL` unless all results since the lock were true at one moment. Every default
  dump of a database with loads into two tables then failed, so working backups would have stopped. That is worse than the documented behavior.
- **Test.** `SessionTransactionTest.refusesReadLock`, `refusesReadsThatRelyOnWriteLock`.
- **Remains.** Other sessions' loads do not wait, so the moment may be later than the statement, and they see a restore's rows as they arrive
  (`ClientKnownIssuesTest.keepsRowsOfLockedTable`). Reading from a snapshot would break the promise that every query sees all acknowledged loads. Blocking
  locks were not built: any user with `SELECT_PRIV` could then stop all loads.
