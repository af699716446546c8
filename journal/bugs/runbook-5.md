# RUNBOOK-5: the adoption check missed the bucket order of staged rows

- **Found by** an independent tester (a model) of the runbooks.
- **Symptom.** After the commit, a lookup by key found nothing.
- **Cause.** Nodes cannot scan staged rows, and the check silently skipped such tablets.
- **Fix.** `adopt run` publishes the committed loads before it imports anything, and checks their rows. For pre-committed rows, tablet ids that do not ascend
  are the risk `UNSAMPLED_ROWS`, and values that no published row confirms are the risk `UNSAMPLED_VALUES`.
- **Cost.** One more listing of the replicas if a committed load is unpublished. A cut-over during the first pre-commit of a partition needs `--accept`.
- **Test.** `AdoptionRiskTest`, and the long `UnpublishedRowAdoptionTest`.
- **No fix is possible** for a wrong order that ascends, or for values that exclude only pre-committed rows of a partition with published ones. Scans and clones
  read only published versions (Q2, C2), and a publish cannot be undone, so reading those rows would decide their transaction. `AdoptionRiskTest` has the expected failure.
