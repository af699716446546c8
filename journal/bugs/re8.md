# RE8: LOCK TABLES succeeded and locked nothing

- **Found by** a review of the project's records.
- **Symptom.** A load changed a table that another session had locked.
- **Cause.** The statement was accepted for dumps, and ignored.
- **Fix.** Only the forms of dumps are accepted. `READ` is refused. After `WRITE`, the session may insert, but every read of a table, also by
  `UPDATE`, is refused until `UNLOCK TABLES`.
- **Cost.** Scripts that used the ignored statement in another way get an error.
- **Test.** `SessionTransactionTest.refusesReadLock` and `refusesReadsThatRelyOnWriteLock`.
- **Remains.** `READ LOCAL` stops no load, so a dump under load reads each table at another moment, and other sessions see a restore's rows as they
  arrive. Refusing these forms would break dumps at default options; real locks would let a dump stop all loads.
