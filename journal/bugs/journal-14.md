# JOURNAL-14. The comparison with the nodes ignores a lost staged pre-commit

Found by an independent tester (a model) of the fix for [RA6](ra6.md). The only voter rebooted with a disk from before a pre-commit, became ready, and answered the commit with "transaction not found".

- **Cause:** `LostEntryCheck` compares epochs and published versions, and a pre-commit left only staged rowsets.
- **Fix:** That of [RA2](ra2.md), which the tested build lacked. A staged pre-commit now publishes a backup tablet, and the comparison finds its version.
- **Cost:** None beyond that.
- **Test:** `OutdatedJournalTest.waitsForOperatorWithDiskFromBeforeStagedPrecommit`. It was written after the fix, and not seen failing.
- **Remains:** A pre-commit without a backup, as below level 3. A load that a plain power loss interrupts leaves the same staged rowsets, so they prove no loss. `waitsForOperatorWithDiskFromBeforePrecommitWithoutBackup` is expected to fail.
