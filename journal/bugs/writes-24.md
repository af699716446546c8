# WRITES-24: a delete event overwrote its row once any expression read its marker

- **Found by** an independent tester (a model) of the write path.
- **Symptom.** With `__DORIS_DELETE_SIGN__=__op`, a marked row became an upsert if the header `delete` replaced that assignment, or if the
  marker was `delete` without strict mode.
- **Cause.** `ColumnMapping` exempted every field that an expression read, whatever became of the result.
- **Fix.** Only a marker that reaches an ordinary column is exempt, or one for which the load's own deletion condition is not NULL.
- **Cost.** None.
- **Test.** `FieldMappingTest.namesCauseOfFailure`.
- **Not changed.** Debezium's `"__op":"d"` is no marker. Senders that keep such rows as soft deletions would start to fail.
