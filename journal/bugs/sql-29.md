# SQL-29: the reduction of a one-row domain ran out of memory

**Found by** an independent tester (a model) of the fix of [SQL-25](sql-25.md).

**Symptom.** A look-up of one order with `(SELECT count(*) FROM payments p WHERE p.order_id = o.id AND p.amount > o.threshold)` failed with
error 1037 for 2.5 million payments. The previous release answered.

**Cause.** That fix reduced the domain of every larger outer table to the inner table's keys, which it held in memory.

**Fix.** A domain is reduced only if the subquery would be pulled up but for an expression that can fail. The previous release held the inner
keys for exactly those subqueries. The keys also get the outer filter ([SQL-30](sql-30.md)).

Such a subquery also failed, since [SQL-17](sql-17.md), for 2.5 million outer rows and a still larger inner table with few keys. So the domain
of an outer table above 250,000 rows is reduced whatever the inner table's size, and a filter on the key outside a view reaches the inner keys.

**Cost.** Every other domain has all keys of its outer query again, as in the previous release.

**Remains.** As in the previous release, a subquery such as `max(amount * quantity)` holds all inner keys if a large outer table is filtered
only on other columns. Row counts, the only statistics, do not tell which side has fewer keys.

**Test.** `plans.txt`. `CorrelationKnownIssuesTest.holdsOnlySelectedInnerKeys` is expected to fail.
