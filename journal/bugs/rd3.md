# RD3: failed logins locked out correct passwords behind a proxy

- **Found by** a review of the project's records, and shown by an independent tester (a model) under stress.
- **Symptom.** Beside 80 failed logins a second with invented names, 17 of 20 correct logins from the same address were refused.
- **Cause.** Every failure counted in the bucket of the address, and that bucket applied to every user.
- **Fix.** It counts only wrong passwords of existing users, and does not apply to a user who has logged in from the address.
- **Cost.** Invented names are limited only one by one. They take no password hash.
- **Test.** `AuthenticatorTest.acceptsCorrectPasswordBesideFailuresOfUnknownUsers` and
  `throttlesSprayingExceptForUsersThatHaveLoggedInFromTheAddress`.
- **No fix is possible for the rest.** More than one wrong password a second for a user still locks out that user at that address. Accepting the right password then would
  make guessing unlimited: a guess and a real login differ only in the password, so any answer that depends on it confirms or refutes the guess.
  The long `ConcurrencyKnownIssuesTest.acceptsCorrectPasswordBesideFailedLogins` is the expected failure.

## One outdated password blocked a fleet

- **Symptom.** One sender repeats a replaced password five times a second. Others with the same account and address, as behind a load balancer, got HTTP 503 for 90 of 100 loads.
- **Cause.** The argument above holds for guesses, but a repeated password is no guess: its answer is known.
- **Fix.** `OutdatedPasswords` keeps a keyed hash of each rejected plain password with the account's state, and a repetition takes no token and no slow hash. A MySQL
  scramble differs each time, so it is compared with the verifier of the account's previous password instead.
- **Second fix.** An account with only a salted hash gets its verifiers at its first login, and they were not recorded, so its previous password still counted
  (`AuthenticatorTest.recognizesPreviousPasswordOfAnAccountWithoutStoredVerifiers`).
- **Remains.** That verifier is in memory. After a restart, or two changes, an outdated MySQL client counts as guessing again. Storing it would need a journaled field.
- **Tests.** `acceptsCorrectPasswordBesideClientThatRepeatsOneWrongPassword` and `acceptsNewPasswordBesideMysqlClientThatHasThePreviousOne` failed before. Two older tests of the
  throttle repeated one password, and now send a different one each time.
