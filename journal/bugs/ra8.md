# RA8: damage accumulated in replicas that nobody read

- **Found by** a review of the project's own records.
- **Symptom.** Queries prefer one replica, so damage in the others went unnoticed.
- **Cause.** Nodes check data only when it is read.
- **Fix.** `BackgroundReplicaCheck` has each voter compute the digest of `ADMIN CHECK TABLE` once in `replica_check_interval`. The
  node reports a damaged replica, and repair replaces it. Different digests raise an alert.
- **Cost.** All data is read once a week, one tablet at a time.
- **Test.** `RepairProgressTest.replacesDamagedReplicaThatNoQueryReads`,
  `ConsistencyCheckTest.backgroundCheckRaisesAnAlertUntilTheTableIsTruncated`. They need the new setting, and were not run before
  the fix.
- **Remains.** A partition whose turn falls into a change of master waits for the next pass. Sums of DOUBLE are not compared. The
  alert is kept in memory.
  No fix was tried: a turn follows from the clock and no progress is stored, and compaction can round the DOUBLE sums of equal replicas differently.
