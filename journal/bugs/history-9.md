# HISTORY-9: labels counted as removed after RECOVER had undone a TRUNCATE

Found by an independent tester (a model) of recorded histories. After a swap or an overwrite, a retry was advised to load stored
rows again.

**Cause.** RECOVER left the table's truncation index.

**Fix.** From level 3 it turns the truncation into a removal of some partitions. The label is listed again, and the reply gives no
such advice.

**Cost.** None.

**Test.** `LabelInheritanceTest.partialRecoveryEndsTheCertaintyOfTruncation`.

**Second fix.** The reply still said that a TRUNCATE may have removed the rows after every partition had come back. The table now records its last
removal that cannot be undone, and RECOVER reduces its events to that one and those still in the recycle bin. Tests:
`recoveryOfAllPartitionsUndoesTruncation` and `recoveryKeepsTruncationOfPredecessor`.
