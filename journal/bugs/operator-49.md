# OPERATOR-49: A purged partition that was empty in the backup returned with a part of a load

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** One node missed `DROP TABLE FORCE`. A recovery reported `TOO_FEW_REPLICAS` instead of `DROPPED_PARTITION`, and accepting it showed 625 of a load's 1,000 rows.
- **Cause:** `PlacementRecovery.isPurged` compared the leftovers only with the manifest's version.
- **Fix:** The leftovers also count as incomplete if one has a load and some tablet has none.
- **Cost:** None.
- **Test:** `RetiredReplicaRecoveryTest.reportsALoadedReplicaOfAPartitionThatBecomesEmpty`.
