# Two tests that raced with background work

## `ForcedRecoveryTest.restartedObserverOfOnlyVoterAppliesLogShorterThanItsOwn`

- **Symptom.** On a fresh clone with 12 cores, the observer stopped with "the master's entry at index=4 contradicts what this coordinator has applied".
- **Cause.** The test was wrong. A new member takes a snapshot at its next maintenance, within 50 ms, because its set of voters has changed.
  If that thread ran late, the snapshot held entries that the forced recovery then discarded. An observer that has loaded such a snapshot
  must stop ([CORE-12](core-12.md)).
- **Evidence.** 150 unchanged runs passed, with snapshots at the indexes 2 to 4. With a maintenance interval of 300 ms, 5 of 20 failed with that
  message: four with a snapshot at index 24 and one at index 4. The 15 with a snapshot at index 3, or with none, passed.
- **Fix.** The test waits for that snapshot before it copies the voter's disk. Its assertions are the same. The other order has a new test,
  `restartedObserverWithDiscardedEntriesInItsSnapshotStopsAndIsRefilled`. Both passed with the 300 ms interval.

## `LostRowsTest`

- **Cause.** It removes a pre-commit's copies from one node after another, and the master could repair the first from the last in between.
  An earlier change had only shortened that window. The failure was not reproduced.
- **Fix.** It pauses the master during the removals. For that it has a cluster of its own, with one coordinator. Its assertions are the same.
