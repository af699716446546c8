# CLIENTS-REVOKE: REVOKE ignored the grantee's grants on a wider scope

- **Found by** a review of the code.
- **Symptom.** A user with `GRANT_PRIV` and `SELECT_PRIV` on one database revoked a grant there from an account that had `LOAD_PRIV` on `*.*`.
- **Cause.** `AccountStatements.checkRevocable` looked only at grants inside the revoked scope.
- **Fix.** A wider grant counts with its part inside that scope.
- **Cost.** None.
- **Test.** `AccountAccessTest.refusesRevocationFromAccountWithMorePrivilegesOnWiderScope`.
