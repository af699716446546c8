# JOURNAL-13. A disk from before a recovery passes the comparison with the nodes

Found by an independent tester (a model) of the fix for [RA6](ra6.md). The only voter rebooted with such a disk, became ready, and answered without an acknowledged load.

- **Cause:** `NodePoll` skipped nodes behind a later fence for both of its callers. Only `ForcedRecovery` must ignore them.
- **Fix:** `LostEntryCheck` reports such a node's epoch as a loss, and names the later recovery.
- **Cost:** A cluster that still lists a node which another cluster has fenced waits for the operator after a reboot.
- **Test:** `OutdatedJournalTest.waitsForOperatorWithDiskFromBeforeRecovery`.
