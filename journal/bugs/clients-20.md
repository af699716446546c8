# CLIENTS-20. A user revoked from an account with more privileges

- Found by: an independent tester (a model) of the clients and connectors.
- Symptom: A user with GRANT_PRIV and SELECT_PRIV revoked both from an account that had more.
- Cause: `AccountStatements` checked only the named privileges or roles.
- Fix: REVOKE needs every privilege that the grantee has within the scope. Revoking from a role checks the role's grants, not its members'.
- Cost: Such a REVOKE needs a more privileged user.
- Test: `AccountKnownIssuesTest.refusesRevocationFromMorePrivilegedAccount`
