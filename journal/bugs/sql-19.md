# SQL-19: a shared CTE computed a column for rows that its reader excludes

**Found by** an independent tester (a model) of the SQL fixes.

**Symptom.** `json_parse(payload)` in a CTE with a DOUBLE sum failed with error 1690 for a row that the only reference to that column filters out.

**Cause.** Since the fix of SQL-4, a shared relation computed the union of its references' columns for the union of their filters.

**Fix.** `SharedRelations` shares the operands of a deterministic column that can fail. Each reference computes the column above its filter.
This covers the relation's top projection. Still open, and not tested: such a column below a UNION or join inside the relation, one that
depends on a window function in the same expression, and error 1242 of a scalar subquery column.

**Cost.** Such a column is computed once per reference, on the coordinator.

**Test.** `repeated-relations.test`. It was not seen failing; the tester's script showed the bug.
