# OPERATOR-19: a table that was purged while a node was down blocked a recovery

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `MISSING_VERSION`, which cannot be accepted.
- **Cause.** A partition counted as dropped only without any replica.
- **Fix.** It is also `DROPPED_PARTITION` if a majority of each tablet answers without a replica and the leftovers are incomplete. They are quarantined.
- **Cost.** None.
- **Test.** `ChangedNodeRecoveryTest`.
- **Remains.** With one replica for each tablet, a purge cannot be told from a lost tablet. The error says which lines to remove.
  `PlacementRecoveryTest.recognizesPurgedPartitionWithOneReplica` shows it.
