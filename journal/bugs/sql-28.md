# SQL-28: a TIME literal was read as a column with an alias

**Found by** an independent tester (a model) of queries.

**Symptom.** `SELECT TIME '09:00:00'` returned the column `time`.

**Cause.** The grammar has no TIME literal, and a string may follow a column as its alias.

**Fix.** It is a syntax error that names `time('...')`. Stored views, and aliases that do not look like a time, keep their meaning.

**Test.** `arguments.test`.
