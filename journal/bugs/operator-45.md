# OPERATOR-45: A recovery published an acknowledged load again from retired replicas

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** Three nodes were decommissioned beside a staged two-phase load, which then committed and was merged. A recovery with those nodes running and one new node down reported no risk, and the load had 30,000 rows instead of 20,000.
- **Cause:** A node that leaves the cluster keeps its replicas and their staged rowsets. `VersionRecovery` counted them as voters, so 3 of 5 had the load staged.
- **Fix:** `PublishEvidence` compares with the majority of the replication factor. Staged copies on replicas that lack the merged versions decide nothing while a majority, with the unreached nodes, may have published the load. That is an `AMBIGUOUS_TRANSACTION`; with all nodes running, the load is known to be merged.
- **Cost:** Such a recovery needs the node, or `--accept AMBIGUOUS_TRANSACTION`.
- **Test:** `RetiredReplicaRecoveryTest`.
