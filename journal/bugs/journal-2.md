# JOURNAL-2. Damage in the log's membership is not found

Found by an independent tester (a model) of the journal. A voter started without a configuration, and the next failover did not happen.

- **Cause:** SOFAJRaft ignores its iterator's status, and the scan at start read only one key of that column family.
- **Fix:** The scan reads all of it.
- **Cost:** Negligible.
- **Test:** `VoterStateLossTest.voterWithDamagedCopyOfMembershipRecovers`.
