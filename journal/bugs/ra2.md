# RA2, RA3, RE3: a staged pre-commit regained no lost copy

- **Found by** a review of the project's own records; the manual had admitted it.
- **Symptom.** Disks that were replaced one at a time, even days apart, lost a pre-committed load (RA2). Its commit could succeed with one
  copy, whose loss blocked the partition (RA3). `ADMIN DISCARD LOST ROWS` then published part of the load (RE3).
- **Cause.** A clone copies only published rowsets.
- **Fix.** At feature level 3 the load also publishes its write requests in a hidden partition, which lasts until the load is visible or
  aborted. Repair repeats them to each replica that lacks the rowset. [precommit-durability.md](../precommit-durability.md) has the design.
  Moves and decommissioning therefore no longer wait for a second phase, which was part of RC5.
- **Cost.** A staged two-phase load writes about 2.3 times the bytes, since the backup is in Base64. The nodes of one tablet hold the whole
  backup. Its first phase waits for four more journal records, and for the backup's creation, write and publish. Other loads are unaffected.
  These figures follow from the design; the latency was not measured. Snapshots and manifests of version 3 have a new field.
- **Test.** `PrecommitRepairTest` on real nodes, whose first case was the expected failure before. `PrecommitBackupTest`,
  `JournaledPrecommitExportTest.recoveryKeepsBackupOfStagedPrecommit`, and the simulator's runs that replace every disk.
  With backups disabled, five of the six cases of `PrecommitBackupTest` and 2 of 20 seeds failed. The recovery test was not seen failing.
- **Remains.** A load that began below level 3 has no backup, and no call reads its staged rows. Nor has one before a final cut-over, because the
  previous coordinator could not take the hidden tablets back. A recovery frees the label of a pre-commit that lacks all copies of a tablet, even if its backup exists.
  A load that was aborted after the export, and whose backup a node has yet to drop, leaves the same state. Keeping that one would let its label
  commit rows that a retry has loaded, so the recovery only reports `LOST_PRECOMMIT`. `PrecommitRepairTest.keepsStagedPrecommitAtLevelTwo` and
  `JournaledPrecommitExportTest.recoveryKeepsPrecommitThatHasOnlyItsBackup` are expected to fail.
