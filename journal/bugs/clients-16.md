# CLIENTS-16: HTTP accepted a replaced password for a second, and a denial named a hidden table

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** An observer ran a query with the old password right after `SET PASSWORD` returned. `get_load_state` and `_stream_load_2pc` answered
  `needs LOAD_PRIV on d.revenue` to a user who cannot see that table.
- **Cause.** `Authenticator` takes a read barrier for HTTP at most once a second. `TransactionRoutes` used the ordinary denial.
- **Fix.** A change of password returns only after that second, so every later request is checked behind a newer barrier. The denial names only a
  table that the user can see.
- **Cost.** `SET PASSWORD` and `ALTER USER` take one second. A barrier for each request would have slowed every load.
- **Test.** `AccountAccessTest.changesPasswordOnlyOnceEveryHttpBarrierHasExpired` and `hidesTableOfForeignLabel`.
- **Remains.** A user with a grant in a database can tell whether a label is in use there, as a load with that label would.
