# LEADS-9: error 1213 implied a rollback that had not happened

Found by an independent tester (a model) of earlier testers' leads. With `autocommit = 0`, the earlier writes stayed stored.

**Cause.** Every conflict was error 1213.

**Fix.** After a committed write in the same transaction, a conflict is error 1105, and says to repeat only that statement.

**Cost.** Clients do not repeat it by themselves.

**Test.** `WriteOutcomeTest.conflictReportsNoRollbackAfterStoredWrite`.
