# JOURNAL-8. The only voter accepts an outdated disk if its observer has rebooted too

Found by an independent tester (a model) of the journal. The voter became ready and answered 0 of 20 acknowledged rows.

- **Cause:** The voter compared its log with the observer's applied index, which a restart resets to the snapshot's.
- **Fix:** A poll answer also carries the end of the log at the member's start, lowered by later truncations. The only voter waits for the operator if its log is behind that position.
- **Cost:** A leader sends an entry before its own fsync. If both machines lose power between the observer's fsync and the voter's, the voter needs `force-recovery`, which then loses nothing. `MemberState` has a new field.
- **Test:** `ForcedRecoveryTest.onlyVoterWaitsForOperatorIfRebootedObserverHoldsMore`.
- **Remains:** An observer of an earlier release does not send the field.
