# SQL-5: the grand total of a ROLLUP differed from its groups

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** Over `QUALIFY row_number() ... = 1`, a LIMIT or `rand()`, the groups did not add up to the total.

**Cause.** Each grouping set evaluated its own copy of the input.

**Fix.** The sets are parents of one input, so the fix of [SQL-4](sql-4.md) applies.

**Cost.** Such an input is aggregated on the coordinator.

**Test.** A line of `plans.txt`, and the long `GroupingSetInputTest`. The queries in `repeated-relations.test` passed without the fix
too, because their small input arrived in the same order.
