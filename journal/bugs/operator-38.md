# OPERATOR-38: a recovery from a current survivor stopped with `AMBIGUOUS_TRANSACTION`

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A journaled pre-commit was reported as possibly committed, because of another load that the manifest listed as committed.
- **Cause.** The check counted versions above the visible one.
- **Fix.** It counts those above the committed one.
- **Cost.** None.
- **Test.** The long `JournaledPrecommitExportTest.recoveryReportsNoAmbiguityForCommitInManifest`.
