# SECURITY-2: secret keys reached the audit log

- **Found by** an independent tester (a model) who followed the manual as a new user.
- **Symptom.** `INSERT INTO t SELECT * FROM S3("s3.secret_key" = "...")`, as an existing Doris job sends it, was refused and logged with its key.
- **Cause.** `StatementRedactor` knew only the passwords of accounts. Profiles also stored an error before it was redacted.
- **Fix.** It masks the value of any name with a secret's word in it, and strings that embed one. It needs no parse tree, and accepts missing
  and typographic quotes. Errors are redacted before they are recorded.
- **Rejected.** Masking every string: the audit log would no longer say which rows a DELETE removed.
- **Cost.** The value in `WHERE token = 'a'` is masked too.
- **Test.** `StatementRedactorTest`, `AuditLogTest.masksSecretKeyOfUnsupportedWrite`.
