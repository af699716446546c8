# WRITES-13: an open JSON load stored a value in the wrong column

Found by an independent tester (a model) of the write path. A name that it had learned from a RENAME passed to another column.

**Cause.** Only the names from the load's start were checked, and not before a row was rejected.

**Fix.** Every resolved key is checked, also before a rejection. The load fails with the retryable `CONFLICT`.

**Cost.** An open load with rejected rows takes up to one read barrier for each part of its body.

**Test.** `OpenLoadSchemaChangeTest.failsRetryablyIfAnotherColumnTakesResolvedKey`.
