# RA7. Damage at the end of a log passes for a torn write

Found by a review of the project's own journal and manual. With a power loss, the only voter could drop acknowledged entries and go on.

- **Cause:** A zeroed sector in the last write leaves the same bytes as a write that never finished, so no reader of the file can tell them apart.
- **Fix:** The [comparison with the nodes](ra6.md) after a reboot finds the versions of the dropped entries, and the master waits for the operator.
- **Cost:** None beyond that.
- **Test:** `OutdatedJournalTest.waitsForOperatorIfZeroedEndOfLogHeldLoad`.
- **Remains:** Dropped entries that had not reached a node, with one voter: `waitsForOperatorIfZeroedEndOfLogHeldDefinition` is expected to fail. The frozen node treats its own log alike; repair restores such a replica from another, and a tablet's only replica stays behind its visible version.
