# OPERATOR-32: after a recovery, the second name of a swap had lost its labels

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A retry into the second operand of `REPLACE WITH TABLE` changed from `FINISHED` to `LABEL_EXISTS`. Once the first was purged,
  `CLEAN LABEL` released the label, and the retry doubled its rows.
- **Cause.** A load can belong to two lineages, and the manifest named only the table of the first and the one that had received the load.
- **Fix.** Version 3 lists all of them, in `replaced_table_ids`.
- **Cost.** That field, which no release has, became a list in manifests, records and the history.
- **Test.** `LabelInheritanceTest.exportsLabelForBothNamesOfSwap`.
- **Second fix.** The first one listed only live tables. A developer confirmed doubled rows after a swap, `DROP TABLE`, export, recovery and
  `RECOVER TABLE`. The list now includes recycled tables, and omits those that were replaced before the load
  (`LabelInheritanceTest.exportsLabelForRecycledSuccessor`).
- **Remains.** Versions 1 and 2 name one table for each label. Version 3 lists the last 8 recycled tables of a lineage: a job that replaces
  a table each minute would otherwise add over 1,000 ids to each label. An older copy that is recovered from the bin after a recovery of the
  journal lacks its inherited labels. Covering it needs lineages in the manifest, which is a new format.
