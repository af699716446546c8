# OPERATOR-9: a recovered pre-commit committed into the recycle bin

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The commit of a load into a temporary partition was `VISIBLE`, and the recovery had no finding.
- **Cause.** A manifest listed temporary partitions as dropped, and the check looked only for later versions.
- **Fix.** Manifest version 3 describes temporary partitions. With earlier versions, such a pre-commit is the risk `RESTORED_PARTITION`.
- **Cost.** A new manifest version, written from level 3.
- **Test.** `RecoveredStateTest` and `AdoptionRiskTest`.
- **Remains.** With version 1 or 2, accepting the risk does not abort the load.
