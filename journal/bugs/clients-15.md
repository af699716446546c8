# CLIENTS-15: ROLLBACK succeeded after a stored write

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With `autocommit = 0`: after `TRUNCATE`, after a write and `SET TRANSACTION READ ONLY`, and as part of a reset or change of user.
- **Cause.** Only loads marked the session as written, that `SET` replaced the mark, and a reset discarded it.
- **Fix.** `TRUNCATE` marks it too, and the `SET` is refused as in MySQL. A reset or change of user gets the error of `ROLLBACK`, and ends the
  connection so that no pool reuses its state.
- **Cost.** A client that truncates with `autocommit = 0` must send `COMMIT`, as after any write.
- **Test.** `SessionTransactionTest`; `refusesResetAfterWrite` was written with the fix.
