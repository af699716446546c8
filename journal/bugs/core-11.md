# CORE-11. A former only voter elects itself

Found by an independent tester (a model) of the core. After a reboot with its disk from before the cluster grew, it answered without acknowledged loads.

- **Cause:** It asked only the configured `peers`.
- **Fix:** It also waits for the observers in its log, and for the operator if one has applied more.
- **Cost:** After a reboot, the only voter needs its observers or `force-recovery`.
- **Test:** `ForcedRecoveryTest`.
- **Remains:** A disk whose log and `peers` name no other coordinator has only the nodes to ask ([RA6](ra6.md)). No fix is possible if the lost entries left no trace there: `OutdatedJournalTest.waitsForOperatorWithDiskFromBeforeDefinition` is expected to fail.
