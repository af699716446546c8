# OPERATOR-27: the runbook preferred a survivor that was older than the backup

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** `export --allow-stale` accepted a voter that had missed acknowledged pre-commits, and the recovery lost them although the backup had them.
- **Cause.** Only the nodes were asked. They hold no trace of DDL or journaled pre-commits, and a staged pre-commit looks like an unfinished load.
- **Fix.** A manifest of version 3 has its epoch and journal index. The runbook writes the survivor's export beside the backups, and the export fails if
  one of them is later. No stale export replaces a later file.
- **Cost.** None.
- **Test.** The long `LaggingSurvivorTest.refusesAVoterThatEndsBeforeABackup`.
- **Remains.** Released readers refuse unknown fields, so for versions 1 and 2 the operator compares the printed indexes.
