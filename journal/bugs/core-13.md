# CORE-13: a quarantine outlasted the restoration of an intact disk

- **Found by** an independent tester (a model) of the core.
- **Symptom.** The replica had the visible version, and queries failed.
- **Cause.** A corrupt replica got the same permanent state as a diverged one.
- **Fix.** A corrupt replica is quarantined only while another has the visible version; otherwise it stays, and its tablet is
  pending. If the other copies are lost later, the master lifts a quarantine that it imposed for corruption, once the replica is
  intact and current.
- **Cost.** None.
- **Test.** `PersistentFaultTest.readsRestoredDiskAfterEveryReplicaWasCorrupt` and `readsRestoredDiskOfQuarantinedReplica`;
  `RepairProgressTest.readsRestoredDiskOfCorruptReplica`.
- **Remains.** A quarantine by an earlier master or release is not lifted: the journal does not record its cause, and a diverged
  replica would serve wrong rows.
