# OPERATOR-32: after a recovery, the second name of a swap had lost its labels

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A retry into the second operand of `REPLACE WITH TABLE` changed from `FINISHED` to `LABEL_EXISTS`. Once the first was purged,
  `CLEAN LABEL` released the label, and the retry doubled its rows.
- **Cause.** A load can belong to two lineages, and the manifest named only the table of the first and the one that had received the load.
- **Fix.** Version 3 lists all of them, in `replaced_table_ids`.
- **Cost.** That field, which no release has, became a list in manifests, records and the history.
- **Test.** `LabelInheritanceTest.exportsLabelForBothNamesOfSwap`.
- **Remains.** Versions 1 and 2, and a lineage whose table is in the recycle bin during the export.
