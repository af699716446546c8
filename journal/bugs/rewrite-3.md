# REWRITE-3: a failed rewrite showed a row to users who may not read it

**Found by** an independent tester (a model) of [rewrites](../rewrites-test.md).

**Symptom.** A user with only `LOAD_PRIV` saw a stored row's key and value in `SHOW ALTER TABLE COLUMN`. One with only `ALTER_PRIV` could choose the column.

**Cause.** The job's message names the row that does not fit, and the listing needs any privilege on the table.

**Fix.** That listing and `SHOW JOBS` show why a rewrite failed only with `SELECT_PRIV` on the table.

**Test.** `RewriteTest.failureShowsNoRowWithoutSelectPrivilege`.
