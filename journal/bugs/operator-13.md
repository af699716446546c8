# OPERATOR-13: a recovery showed half of a load

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** 20,000 of 40,000 rows were visible, with only a notice.
- **Cause.** A partition outside the manifest was a risk only if it had published a version.
- **Fix.** It is also `UNKNOWN_PARTITION` if it has staged a transaction that the recovery completes.
- **Cost.** None.
- **Test.** `AdoptionRiskTest`.
