# OPERATOR-34: a survivor's export skipped a later backup that it could not read

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `export --allow-stale` accepted an outdated voter beside a backup that root owned, and the recovery lost a pre-commit.
- **Cause.** The fix of [OPERATOR-27](operator-27.md) compared only readable files.
- **Fix.** The export fails, and names the file.
- **Cost.** None.
- **Test.** The long `LaggingSurvivorTest.refusesAVoterThatEndsBeforeABackup`.
