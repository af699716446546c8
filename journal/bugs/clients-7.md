# CLIENTS-7: a dropped user's connection took over a new account of that name

**Found by** an independent tester (a model) of the clients and access control.

**Symptom.** After `DROP USER app` and `CREATE USER app@'10.9.9.9'`, the old connection read the new account's tables and set its password.

**Cause.** `Identity` held only the name.

**Fix.** At feature level 3, `CREATE USER` gives the account a random id, and a login keeps it. An identity has grants only while the
account of its name has that id. Each statement checks this at its start and at each snapshot, so statements without tables and
`SET PASSWORD` fail too. `SHOW PROCESSLIST`, `SHOW STREAM LOAD` and `SHOW QUERY PROFILE` compare the id. Earlier accounts have the id 0,
which no new one gets, so they need no migration.

Closing connections at `DROP USER` would need no format change, but a coordinator that catches up by a snapshot never sees the drop.

**What remains.** Below level 3 a recreated user has the id 0 too, so the old connection is refused only until then. The new account can
still `KILL` the old one's useless connection. An `ErrorURL` is compared by name, but needs `LOAD_PRIV` on its table and a URL
that only the old account was given.

**Test.** `AuthenticationTest.droppedUsersConnectionDoesNotBelongToANewAccountOfItsName`, which failed before the fix.
