# CLIENTS-17. A stale prepared statement id executed another statement

- Found by: an independent tester (a model) of the clients and connectors.
- Symptom: After a pool reset a connection, a cached SELECT ran a newer DELETE and emptied a table.
- Cause: Each reset or change of user restarted the statement ids at 1.
- Fix: The new session continues the connection's counter, so a stale id gets error 1243.
- Cost: None.
- Test: `ClientKnownIssuesTest.refusesStatementHandleFromBeforeReset`
