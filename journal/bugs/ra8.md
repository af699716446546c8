# RA8: damage accumulated in replicas that nobody read

- **Found by** a review of the project's own records.
- **Symptom.** Queries prefer one replica, so damage in the others went unnoticed.
- **Cause.** Nodes check data only when it is read.
- **Fix.** `ReplicaCheck` has each voter compute the digest of `ADMIN CHECK TABLE` once in `replica_check_interval`. The
  node reports a damaged replica, and repair replaces it. Different digests raise an alert.
- **Cost.** All data is read once a week.
- **Test.** `RepairProgressTest.replacesDamagedReplicaThatNoQueryReads`,
  `ConsistencyCheckTest.backgroundCheckRaisesAnAlertUntilTheTableIsTruncated`. They need the new setting, and were not run before
  the fix.
- **Second fix.** The first version stored no progress, so it skipped a partition whose turn fell into a change of master, and lost its alert. It is
  now a [job](../jobs.md), with both in the journal from feature level 4 (`ReplicaCheckTest.skipsNoTabletWhoseTimeFallsIntoAnOutage`).
- **Remains.** Sums of DOUBLE are not compared. No fix was tried: compaction can round those of equal replicas differently.
