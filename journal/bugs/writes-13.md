# WRITES-13: an open JSON load stored a value in the wrong column

Found by an independent tester (a model) of the write path. A name that it had learned from a RENAME passed to another column.

**Cause.** Only the names from the load's start were checked, and not before a row was rejected.

**Fix.** Every resolved or ignored key is compared with the columns' current and former names, also before a rejection. The load fails with the retryable `CONFLICT`.

**Cost.** An open load with rejected rows takes up to one read barrier for each part of its body.

**Test.** `OpenLoadSchemaChangeTest`: `failsRetryablyIfAnotherColumnTakesNameLearnedFromRename`,
`failsRetryablyIfRowHasRenamedColumnAndItsReusedName` and `failsRetryablyIfKeyNamedAnotherColumnTemporarily`.

**Remaining.** The check compares table definitions, not their history. It misses a name that passes to another column and leaves no
trace there before the load checks: that column is dropped again, the name returns to its first column, or, below feature level 3,
that column is renamed.
