# CLIENTS-19. REVOKE ALL left ADMIN_PRIV

- Found by: an independent tester (a model) of the clients and connectors.
- Symptom: After `REVOKE ALL PRIVILEGES ON *.*`, the user still created a database.
- Cause: `GrantDecoder` expanded ALL to the five data privileges for REVOKE too.
- Fix: In REVOKE, ALL is every privilege of the scope. Roles and grants on other scopes stay.
- Cost: `REVOKE ALL` is no longer the exact inverse of `GRANT ALL`.
- Test: `AccountKnownIssuesTest.revokesAdministrationWithAllPrivileges`
