# CLIENTS-29: `sql_select_limit` overrode a LIMIT in parentheses

**Found by** an independent tester (a model) of the clients.

**Symptom.** `(SELECT ... LIMIT 5)` returned 2 rows with `sql_select_limit = 2`.

**Cause.** Only the outermost query was tested for a LIMIT.

**Fix.** `Query.hasLimit` looks through parentheses.

**Test.** `binding.test`.
