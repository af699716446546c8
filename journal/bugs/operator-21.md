# OPERATOR-21: RECOVER PARTITION dropped an unrelated empty partition

Found by an independent tester (a model) of the operator's tools. `RECOVER PARTITION p AS q` removed an empty `q` with another
range.

**Cause.** To undo TRUNCATE, replay displaces any unused partition with the recovered name.

**Fix.** The master refuses the command unless both partitions have the same keys.

**Cost.** None.

**Test.** `CatalogChangeRaceTest.recoveryDisplacesNoPartitionWithOtherKeys`.

**Second fix.** The check missed an ADD PARTITION of that name that was in flight. Other commands now wait, as commits do, for the
two entries of a command with a barrier. `recoveryDisplacesNoPartitionInFlight` shows it.
