# HISTORY-22: an interrupted `INSERT OVERWRITE` pointed to a label that became visible

- **Found by** an independent tester (a model) of the core.
- **Symptom.** After a lost journal majority, the error said to check a label with `SHOW TRANSACTION`. It was `VISIBLE`, but nothing had been replaced.
- **Cause.** The advice for an INSERT was also given for the load into the temporary copies, which are never installed after such an error.
- **Fix.** The statement fails with the retryable "Nothing was replaced".
- **Cost.** None.
- **Test.** `PartitionOverwriteTest` covers the error. Only the tester's script has the fault.
