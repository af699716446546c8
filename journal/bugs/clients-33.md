# CLIENTS-33: a delete marker under another field name overwrote its row with NULL

Found by an independent tester (a model) of the clients. A path or a header row mapped `__op` to a placeholder.

**Cause.** Only the name in the header `columns` was checked.

**Fix.** Readers report the fields that the input calls markers. In a UNIQUE table, a marked row of such a placeholder is rejected unless it
is deleted.

**Cost.** None.

**Test.** `FieldMappingTest.namesCauseOfFailure`.
