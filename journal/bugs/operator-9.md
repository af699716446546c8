# OPERATOR-9: a recovered pre-commit committed into the recycle bin

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** The commit of a load into a temporary partition was `VISIBLE`, and the recovery had no finding.
- **Cause.** A manifest lists temporary partitions as dropped, and the check looked only for later versions.
- **Fix.** A pre-commit into such a partition is the risk `RESTORED_PARTITION`.
- **Cost.** The operator must restore the partition or abort the load.
- **Test.** `AdoptionRiskTest`.
- **Remains.** A manifest still cannot describe a temporary partition, and accepting the risk does not abort the load.
