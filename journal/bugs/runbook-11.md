# RUNBOOK-11: an adoption removed root's password

- **Found by** an independent tester (a model) of the runbooks.
- **Symptom.** After a `root` line without a hash, root logged in without the password of the new cluster.
- **Cause.** `AccountCheck` exempted root, and the import replaced the account.
- **Fix.** Such a line is not imported. With a host restriction it is, as the risk `EMPTY_PASSWORD`.
- **Cost.** None.
- **Test.** `RepeatedRecoveryTest`.
