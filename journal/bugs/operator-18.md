# OPERATOR-18: a pre-commit into a purged table was recovered as visible

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** Its commit was answered `VISIBLE`.
- **Cause.** The export omitted the transaction and kept its label.
- **Fix.** A forced drop aborts the pre-commit (RA4), and the export omits the label of one that an earlier release left.
- **Cost.** None.
- **Test.** Those of RA4. No test covers the omitted label.
