# CLIENTS-14: a statement purged a partition without an audit entry, and the log hid granted roles

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** `ALTER TABLE t DROP PARTITION p FORCE, ADD PARTITIONS ... INTERVAL 99999999999` got a syntax error, dropped the partition and left no
  entry. `DEFAULT ROLE 'admin'` after a password, and all strings after a column named `password`, were logged as `'***'`. Throttled logins and denied
  HTTP requests had no entry.
- **Cause.** `StatementRecorder` skipped every syntax error, although decoding raises some after parsing. `AlterTableStatement` decoded a clause after
  it had applied the earlier ones. `StatementRedactor` masked all strings after a keyword.
- **Fix.** Every parsed write is audited, and so are throttled logins and denied requests. New partitions and names are decoded before the first
  clause applies. Only password clauses, and a string right after `password =` or `password(`, are masked.
- **Cost.** A flood of throttled logins writes a log line each.
- **Test.** `AuditLogTest`, `StatementRedactorTest`; the entry of a throttled login has no test. The earlier expected-to-fail test used `BUCKETS
  99999999999` and ignored the statement's error. The fix of CLIENTS-12 made that number an ordinary, audited error, so the test passed with the bug
  open. The new tests assert the error number.
