# OPERATOR-50: a recovery lost a load that a formerly quarantined replica had

- **Found by** an independent tester (a model).
- **Symptom.** The backup lists a replica as `QUARANTINED`. It returns to service, and takes a load together with the successor of a decommissioned node.
  At the recovery that successor is down and the decommissioned node runs. The load was lost without a `RISK`.
- **Cause.** The check for retired replicas counted unreached nodes and corrupt replicas as possible holders of a later load, but not quarantined ones.
  It also ran only if some node was unreached, so a majority of unusable replicas with a later load passed beside retired ones.
- **Fix.** A quarantined replica counts if its version is above the recovered one. A majority of such replicas is a `TOO_FEW_REPLICAS` by itself. For a
  staged transaction, all quarantined replicas count as unknown.
- **Test.** Seven rows of `RetiredReplicaRecoveryTest.recoversTheVersionOrReportsARisk`, of which five failed before. The other two show that a quarantined replica
  without a later load raises no risk. It was not repeated on real processes.
