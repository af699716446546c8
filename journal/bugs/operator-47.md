# OPERATOR-47: A retired replica made a recovery leave a load out of one tablet

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** A dead node was decommissioned, and ran again during a recovery. A half-published load was staged on 2 of a tablet's 3 replicas. Without a finding, 18,750 of its 20,000 rows became visible.
- **Cause:** The retired replica was a fourth voter and raised the majority to 3. `VersionRecovery` took the lack of a staged majority as proof of a merge.
- **Fix:** `PublishEvidence` uses the majority of the replication factor. A load counts as merged only if that many replicas have the merged versions without having it staged, and no choice of current replicas leaves it unpublished. If neither outcome is proved, it is an `AMBIGUOUS_TRANSACTION`.
- **Cost:** A leftover staged copy of a merged load is ambiguous while any node is unreached.
- **Test:** `RetiredReplicaRecoveryTest`.
