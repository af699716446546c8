# HISTORY-25: a failed `CREATE TABLE AS SELECT` dropped its table under another name

- **Found by** an independent tester (a model) of the core.
- **Symptom.** `ALTER TABLE live REPLACE WITH TABLE staging` ran during `CREATE TABLE staging AS SELECT`, which therefore failed. It then moved
  `live` to the recycle bin, with the rows that other clients had loaded.
- **Cause.** As in [HISTORY-21](history-21.md): the drop carried only the table's id.
- **Fix.** It also carries the name, so the master refuses it after a swap or rename. The statement's error says so.
  At level 3, a table without any load is still dropped under any name, as the master does after the death of its coordinator.
- **Cost.** Below level 3, a swapped or renamed table stays even if it is empty.
- **Test.** `WriteOutcomeTest.failedCreateTableAsSelectKeepsRowsOfSwappedTable`.
