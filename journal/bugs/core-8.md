# CORE-8: four or five replicas were never rebuilt from one survivor

- **Found by** an independent tester (a model) of the core.
- **Symptom.** One clone stayed `CATCHING_UP`, and loads stayed refused.
- **Cause.** Each promotion replaced a voter, for which replay needs a complete majority, and only one replica can catch up at a
  time.
- **Fix.** While too few voters remain for a majority, a new replica is promoted without a replacement. The dead voters are
  removed once a majority is complete.
- **Cost.** A tablet can have up to twice its voters for a moment.
- **Test.** `PersistentFaultTest.rebuildsAllReplicasFromOneSurvivor`, `RepairProgressTest.rebuildsFourReplicasFromOne`.
