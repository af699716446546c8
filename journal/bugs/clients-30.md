# CLIENTS-30: after USE, a newly prepared statement ran in the previous database

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** With MariaDB Connector/J and `useServerPrepStmts`, a DELETE removed the rows of the previous database's table.
- **Cause.** The driver caches statements by the database that the server reports, and the server lacked `CLIENT_SESSION_TRACK`.
- **Fix.** OK packets report a changed database, and the variables in `session_track_system_variables`.
- **Cost.** A few bytes in those packets.
- **Test.** `JdbcDriverTest.preparesStatementInTheDatabaseOfTheLastUse`, written with the fix; the tester's script failed before it.
