# SECURITY-1: statistics and errors revealed the rows that a view hides

**Found by** an independent tester (a model) who followed the manual as a new user.

**Symptom.** For another customer's invoice of 777, `EXPLAIN ANALYZE SELECT * FROM v WHERE id = 3 AND amount > 700` showed `rows=1` on the base
table's scan, and `rows=0` for `> 800`. A profile showed the same. So did an error: `'a' LIKE 'a' ESCAPE if(amount > 700, 'xx', '!')` failed.

**Cause.** The optimizer moves the user's conditions below the view's join.

**Fix.** It applies only to a user who cannot read a relation that the view names.

- `EXPLAIN` is denied, as in MySQL. Removing only the numbers would leave the pruned partitions and the join order, which depend on hidden rows.
- The profile's operators are not recorded. An administrator gets them by running the query.
- `ViewBarriers` puts a barrier above the view if a condition is not on a list of functions that cannot fail, like PostgreSQL's leakproof functions.
  The barrier is a LIMIT that removes no row, which every rewrite and the executor already respect. Leakproof conditions still pass it.
- A constant that fails does so when the plan is instantiated. Otherwise `now() - INTERVAL 7 DAY` could not count as leakproof.
- Such a user does not reuse a cached plan that was made without this check.

**Rejected.** Extending the list of `FallibleFilterRule`: it would slow every user's queries, and covers neither join order nor decorrelation.
Running the query again with a barrier after an error: rows may already have been sent.

**Remains.** Duration and memory use depend on hidden rows.

**Test.** `HiddenRowsTest`.
