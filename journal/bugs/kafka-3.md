# KAFKA-3: a private key or a password reached the log

Found by an independent tester (a model) of Routine Load. A PEM file often has both a certificate and its key. Given as `property.ssl.certificate.pem`, it was written to the audit log, and by the code it was stored
unencrypted and listed by `SHOW ROUTINE LOAD`. The refused `property.basic.auth.user.info` of a schema registry was logged too.

**Cause.** Secrets were recognized by the property's name alone.

**Fix.** A private key is refused in a property that is not secret. `StatementRedactor` masks every string with one, and knows the registry's property.

**Tests.** `RoutineLoadTest.logsInWithSaslAndTlsAndShowsNoSecret`, `StatementRedactorTest`.
