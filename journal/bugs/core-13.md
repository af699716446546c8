# CORE-13: a quarantine outlasted the restoration of an intact disk

- **Found by** an independent tester (a model) of the core.
- **Symptom.** The replica had the visible version, and queries failed.
- **Cause.** A corrupt replica got the same permanent state as a diverged one.
- **Fix.** A corrupt replica is quarantined only while another has the visible version; otherwise it stays, and its tablet is
  pending. If the other copies are lost later, the master lifts a quarantine for corruption, once the replica is
  intact and current. At feature level 3 the journal records that cause, so any later master can do so.
- **Cost.** None.
- **Test.** `PersistentFaultTest.readsRestoredDiskAfterEveryReplicaWasCorrupt` and `readsRestoredDiskOfQuarantinedReplica`;
  `RepairProgressTest.readsRestoredDiskOfCorruptReplica`.
- **Remains.** A quarantine that an earlier master imposed below level 3, or before an adoption, is not lifted: its cause is not on record, and a diverged
  replica would serve wrong rows.
