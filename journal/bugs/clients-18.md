# CLIENTS-18: a session from a partitioned coordinator kept a replaced password

- **Found by** an independent tester (a model) of the clients.
- **Symptom.** A coordinator that was cut off accepted the old password, and the connection had all privileges after the partition had ended.
- **Cause.** Without a master, `Authenticator` uses the local accounts, so that operators can log in. Nothing checked that login later.
- **Fix.** Its `Identity` carries the credentials that were checked, and has no privilege in an image in which they differ.
- **Cost.** Such a connection must also log in again after a later change of its password.
- **Test.** `AuthenticatorTest.endsLoginWithoutBarrierOnceItsPasswordTurnsOutReplaced`, and the long
  `AccountAccessTest.refusesSessionWithReplacedPassword`.
- **Remains.** During the partition, the old password can still run the statements that need no master, such as `SELECT 1` and local listings.
  No fix was tried: the coordinator cannot learn of the change, and refusing all logins without a master would lock out operators.
