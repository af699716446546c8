# OPERATOR-36: `UNKNOWN_COLUMN` reported the type of its own probe

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** If a DELETE had named the later column, the finding said DECIMAL(17,17). Adding such a column made the table unreadable.
- **Cause.** For the column of a delete predicate, the node's error has the two types in the other order.
- **Fix.** The check takes the type that is not the probe's.
- **Cost.** None.
- **Test.** `RecoveredStateTest.reportsColumnsThatWereAddedAndLoadedAfterTheBackup`.
- **Remains.** Nothing checks the type that an operator gives such a column. Queries of it then fail with an error that names the right one. No fix was tried.
