# SQL-4: two references to a CTE saw different values

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** "The row with the highest total" was empty for a DOUBLE sum, and a self-join on `uuid()` found nothing.

**Cause.** Each reference to a CTE or view was bound and evaluated separately.

**Fix.** All references share one operator tree. `SharedRelations` finds the operators with several parents, and asks `DeterminismAnalyzer`
whether two of those can see different rows. If so, the relation is optimized once, for the union of the references' columns and filters,
and `SharedRows` stores it on the coordinator under the query's memory limit, with spilling. Deterministic relations keep their plans.

**Cost.** Joins and aggregates above such a relation run on the coordinator, and its first row waits for its last. A filter that reaches
only one of its references no longer prunes its scans.

**Test.** `repeated-relations.test`, and three lines of `plans.txt`.
