# SQL-30: a look-up with a correlated sum grouped the whole inner table

**Found by** an independent tester (a model) of the fix of [SQL-25](sql-25.md).

**Symptom.** `SELECT (SELECT sum(amount) FROM payments p WHERE p.order_id = o.id) FROM orders o WHERE id = 7` failed with error 1037
for 2.5 million payments, as in the previous release.

**Cause.** That fix pulls the sum up again, and `id = 7` did not reach the aggregate, because it is below the join.

**Fix.** `OuterKeyFilters` copies the outer query's comparisons of a correlated column with constants to the inner key of a pulled-up aggregate,
and to the keys that reduce a domain.

**Remains.** As in the previous release, the whole inner table is grouped if the filter is on another column or outside the subquery's view,
or if the outer key needs a conversion.

**Test.** `plans.txt` and `repeated-relations.test`. `CorrelationKnownIssuesTest.groupsOnlySelectedInnerRows` is expected to fail.
