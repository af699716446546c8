# SQL-26: a correlated subquery failed for outer rows that are removed later

**Found by** an independent tester (a model) of queries.

**Symptom.** Error 1242 or 1690 for a row that `ORDER BY ... LIMIT`, or a WHERE outside the derived table, removes.

**Cause.** The binder joins a subquery, and builds its domain, before the sort and before any enclosing query.

**Fix.** A filter on the correlated columns reaches the domain ([SQL-25](sql-25.md)).

**Remains.** A LIMIT, or an outer filter on other columns, does not. Binding subqueries after the sort was not tried: the select list,
windows, DISTINCT and sort keys share one sequence of joins. The result is an error, never a wrong row.

**Test.** `repeated-relations.test`. `AnswerKnownIssuesTest.evaluatesSubqueryOnlyForRowsWithinLimit` is expected to fail.
