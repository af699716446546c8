# STRESS-4: a projection that repeated a long column exited nodes

**Found by** an independent tester (a model) of overload and resource limits.

**Symptom.** `SELECT body, body, ...` with 1,000 references to a value of 1 MB exited two nodes.

**Cause.** The engine limits the results of calls to 16 MiB a row, but not column references. The encoder then copies the value for each.

**Fix.** From the ninth repetition of string columns in one projection on, `ExpressionGuards` wraps the reference in a call, on nodes and on
coordinators. The engine then uses smaller batches, or fails with error 1037.

**Cost.** Those references are copied once more. A row with more than 16 MiB of repeated values is refused on a coordinator too.

**Test.** `ExpressionLimitTest.refusesExcessiveQuery` and `HeapExhaustionTest.boundsWidthOfResultRow`.

**Remaining.** Rows that are wide without repetitions, such as those of a join of several tables with long values, are bounded only by the
joins' memory limits. At the default heaps, 13 queries with rows or batches of 20 MB to 2 GB, from joins, aggregates and windows, exited no
member: each gave its rows, error 1037 or a timeout.
