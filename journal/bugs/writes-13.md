# WRITES-13: an open JSON load stored a value in the wrong column

Found by an independent tester (a model) of the write path. A name that it had learned from a RENAME passed to another column.

**Cause.** Only the names from the load's start were checked, and not before a row was rejected.

**Fix.** Every resolved or ignored key is compared with the columns' current and former names, also before a rejection. The load fails with the retryable `CONFLICT`.

**Cost.** An open load with rejected rows takes up to one read barrier for each part of its body.

**Test.** `OpenLoadSchemaChangeTest`: `failsRetryablyIfAnotherColumnTakesNameLearnedFromRename`,
`failsRetryablyIfRowHasRenamedColumnAndItsReusedName` and `failsRetryablyIfKeyNamedAnotherColumnTemporarily`.

**Second fix.** Comparing definitions missed a name that passed to another column and left no trace there. Each coordinator now links the
`AlterTable` commands that it applies (`ColumnHistory`), and an open load reads all of them, at every feature level. A snapshot may skip some, so
installing one fails the coordinator's open JSON loads retryably. Test: `failsRetryablyIfKeyNamedDroppedColumnTemporarily`.
