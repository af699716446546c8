# SQL-25: a look-up through a view with a correlated sum ran out of memory

**Found by** an independent tester (a model) of queries.

**Symptom.** With 2 million outer rows, `WHERE id = 7` on such a view, or a `LIMIT 2`, failed with error 1037. The previous release answered.

**Cause.** Since [SQL-17](sql-17.md), a subquery that can fail is restricted to its domain, which held every key of the outer table.

**Fix.** A scalar sum of BIGINTs is computed as a DECIMAL and checked after the join, so it needs no domain; nor does a sum of DOUBLEs.
For other subqueries, `KeyFilterInference` passes a filter on the correlated columns to the domain, and the domain of a larger outer table
has only the keys that the subquery's table has too.

**Cost.** Such a reduced domain reads the keys of the inner table again. A sum of DOUBLEs beyond 1e308 in a group that no outer row selects is not avoided.

The fix caused [SQL-29](sql-29.md) and [SQL-30](sql-30.md).

**Remains.** Without a filter on the correlated columns, the domain still scans the whole outer table.

**Test.** `plans.txt` and `repeated-relations.test`. `CorrelationKnownIssuesTest.appliesEnclosingFilterToDomain` is expected to fail.
