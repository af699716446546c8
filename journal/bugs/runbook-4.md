# RUNBOOK-4: an adoption deleted replicas without a finding

- **Found by** an independent tester (a model) of the runbooks.
- **Symptom.** With `replication_num` 1 in the `ddl`, one of three listed replicas remained.
- **Cause.** Nothing compared the factor with the voting replicas.
- **Fix.** The risk `SURPLUS_REPLICAS` stops the adoption.
- **Cost.** It also appears if the export caught every tablet of a partition at the end of a move.
- **Test.** `AdoptionRiskTest`.
