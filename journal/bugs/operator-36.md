# OPERATOR-36: `UNKNOWN_COLUMN` reported the type of its own probe

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** If a DELETE had named the later column, the finding said DECIMAL(17,17). Adding such a column made the table unreadable.
- **Cause.** For the column of a delete predicate, the node's error has the two types in the other order.
- **Fix.** The check takes the type that is not the probe's.
- **Cost.** None.
- **Test.** `RecoveredStateTest.reportsColumnsThatWereAddedAndLoadedAfterTheBackup`.
- **Second fix.** Nothing checked the type that an operator gave such a column. The same scan now reads the manifest's columns that are newer than the replicas, and a mismatch is `WRONG_SCHEMA`: `RecoveredStateTest.refusesALaterColumnWithAWrongType`. Only partitions with later loads are scanned.
