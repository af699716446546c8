# RUNBOOK-8: a discard of lost rows succeeded and unblocked nothing

- **Found by** an independent tester (a model) of the runbooks.
- **Symptom.** All the load's partitions stayed blocked.
- **Cause.** The empty rowset needs a replica with the earlier versions, and nothing checked for one.
- **Fix.** The statement is refused in that case, and both the refusal and the alert name `TRUNCATE ... FORCE`. A first load whose
  nodes are all dead can now be discarded (CORE-9).
- **Cost.** None.
- **Test.** `PersistentFaultTest.refusesToDiscardRowsOfTabletThatLostEarlierVersion` and
  `discardsFirstLoadOfTabletWhoseNodesAreDead`.
