# OPERATOR-46: A retired replica hid from a recovery that the current one was unreached

- **Found by:** an independent tester (a model) of the operator's tools.
- **Symptom:** A tablet with `replication_num=1` moved from node A to B after the backup, and took a load. A recovery with A running and B down reported no risk and lost the load.
- **Cause:** `VersionCheck` considered a move to unreached nodes only for a partition at version 1 without replicas.
- **Fix:** A node cannot tell a retired replica from a current one without later loads. So a recovery reports `TOO_FEW_REPLICAS` whenever the unreached nodes, with a tablet's corrupt replicas, can hold a majority of the replication factor.
- **Cost:** A recovery with two nodes down, or one with `replication_num=1`, needs `--accept TOO_FEW_REPLICAS` even if no tablet has moved.
- **Test:** `RetiredReplicaRecoveryTest`.
