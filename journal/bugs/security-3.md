# SECURITY-3: `current_user()` had the client's address

- **Found by** an independent tester (a model) who followed the manual as a new user.
- **Symptom.** It returned `'acme'@'127.0.0.1'` instead of `'acme'@'%'`, so a view that filters on the account was empty.
- **Cause.** It was defined as `user()`.
- **Fix.** It is a session value of its own, which a cached plan reads again for each statement.
- **Test.** `PrivilegeTest.returnsAccountAsCurrentUser`.
