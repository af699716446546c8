# OPERATOR-21: RECOVER PARTITION dropped an unrelated empty partition

Found by an independent tester (a model) of the operator's tools. `RECOVER PARTITION p AS q` removed an empty `q` with another
range.

**Cause.** To undo TRUNCATE, replay displaces any unused partition with the recovered name.

**Fix.** The master refuses the command unless both partitions have the same keys.

**Cost.** None.

**Test.** `CatalogChangeRaceTest.recoveryDisplacesNoPartitionWithOtherKeys`.

**What remains.** An ADD PARTITION of that name that is in flight at the same moment is not seen. Its empty partition goes to the
recycle bin.
