# OPERATOR-8: a recovered pre-commit lost its conflicts

- **Found by** an independent tester (a model) of the operator's tools.
- **Symptom.** A deletion passed a pre-committed partial update, whose commit then stored NULL in a NOT NULL column. A sum wrapped.
- **Cause.** No manifest lists `keys_read_index`, `deletes_keys` or `sum_bound`.
- **Fix.** An imported write into a UNIQUE table counts as both deleting keys and needing them. This covers old backups and a cut-over too, which a new field would not. A pre-commit without a bound is RB2.
- **Cost.** Until such a pre-commit ends, its partitions refuse deletions and dependent partial updates retryably.
- **Test.** `RecoveredStateTest`.
