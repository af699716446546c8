# RUNBOOK-5: the adoption check missed the bucket order of staged rows

- **Found by** an independent tester (a model) of the runbooks.
- **Symptom.** After the commit, a lookup by key found nothing.
- **Cause.** Nodes cannot scan staged rows, and the check silently skipped such tablets.
- **Fix.** Tablet ids that do not ascend are then the risk `UNSAMPLED_ROWS`, and unchecked values the notice `UNSAMPLED_VALUES`.
- **Cost.** None.
- **Test.** `AdoptionRiskTest`.
- **Remains.** A wrong order that happens to ascend, and wrong values, cannot be detected before the rows are published.
