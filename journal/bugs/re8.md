# RE8: LOCK TABLES succeeded and locked nothing

- **Found by** a review of the project's records.
- **Symptom.** A load changed a table that another session had locked.
- **Cause.** The statement was accepted for dumps, and ignored.
- **Fix.** Only the forms of dumps are accepted. `READ` is refused. After `WRITE`, the session may insert, but every read of a table, also by
  `UPDATE`, is refused until `UNLOCK TABLES`.
  After `READ LOCAL`, `OptimisticReadLock` refuses a read unless all results since the lock were true at one moment.
- **Cost.** Scripts that used the ignored statement in another way get an error. A dump of a database in which two or more tables are being loaded
  needs `--skip-lock-tables`; before, it exited with 0 and was inconsistent. A locking session holds 16 to 32 bytes for each table.
- **Test.** `SessionTransactionTest.refusesReadLock`, `refusesReadsThatRelyOnWriteLock` and `refusesReadUnderLocalLockIfNoMomentHadAllItsResults`.
- **Remains.** Other sessions' loads do not wait, so the moment may be later than the statement, and they see a restore's rows as they arrive
  (`ClientKnownIssuesTest.keepsRowsOfLockedTable`). Reading from a snapshot would break the promise that every query sees all acknowledged loads. Blocking
  locks were not built: any user with `SELECT_PRIV` could then stop all loads.
