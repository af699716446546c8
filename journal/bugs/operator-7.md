# OPERATOR-7: a recovery forgot what DDL had done to labels

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A retry into a swapped table was told to use another label, and one whose rows were truncated got no notice.
- **Cause.** A manifest had neither lineages nor table events.
- **Fix.** An export assigns each label to the table that answers for it (JOURNAL-6). Version 3 marks a label `possibly_removed`. It never says "removed", since RECOVER can undo that and the advice would then double rows.
- **Cost.** One further read for each exported label of a table that has lost a partition.
- **Test.** `RecoveredStateTest`. Its check of the swap already passed before this change.
- **Remains.** Versions 1 and 2 have no such mark. A repeated abort of a load that was aborted before the export gets "not found".
