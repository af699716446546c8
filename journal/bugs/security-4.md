# SECURITY-4: profiles and errors showed secrets that the statement's text masked

- **Found by** an independent tester (a model), who sent 40 statements with marked secrets and searched the errors, listings and logs for them.
- **Symptom.** The profile of `SELECT ... WHERE password = 'x'` had the text masked, and `equal(password, 'x')` in its operators. An error, and `SHOW STREAM LOAD`, quoted a
  secret that had an escape sequence or was truncated. The audit log had the strings of `password = md5('x')`, `_utf8mb4'x'`, `BINARY 'x'` and `PREPARE s FROM '... IDENTIFIED BY ...'`.
- **Cause.** The operators were not redacted. Errors were searched for a literal's whole spelling, not for its value. A string had to follow the `=` directly.
- **Fix.** If a statement has a secret, or a `?` in its position, every string in its profile's operators is masked: the planner folds constants, so searching for the literal would miss
  `concat('a', 'b')`. Errors are searched for the start of the decoded value. All strings in a function call or parentheses after the `=` are masked.
- **Two more leaks.** `SET s3_secret = word` was logged, since the word could be a column; outside queries and DML it now counts as the value. And an error quoted a bound parameter.
- **Tests.** `AuditLogTest.masksSecretInOperatorsOfProfile` and `masksBoundSecretInError`, `StatementRedactorTest`.
