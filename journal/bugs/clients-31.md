# CLIENTS-31: MariaDB Connector/ODBC could not connect

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** It got `Unknown system variable 'session_track_schema'`.
- **Cause.** The driver sets that variable when it connects.
- **Fix.** The variable exists, and works: see CLIENTS-30.
- **Cost.** None.
- **Test.** The tester's script with Debian's driver; none in CI.
