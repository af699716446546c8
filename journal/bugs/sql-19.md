# SQL-19: a shared CTE computed a column for rows that its reader excludes

**Found by** an independent tester (a model) of the SQL fixes.

**Symptom.** `json_parse(payload)` in a CTE with a DOUBLE sum failed with error 1690 for a row that the only reference to that column filters out.

**Cause.** Since the fix of SQL-4, a shared relation computed the union of its references' columns for the union of their filters.

**Fix.** `SharedRelations` shares the operands of a deterministic column that can fail. Each reference computes the column above its filter.
If such a column is above the nondeterministic operators, also below a UNION or join, only those operators are shared.

**Cost.** Such a column is computed once per reference, on the coordinator, and so are the joins above the shared operators. The
operands of a shared aggregate or window are still computed for the rows of all references, because it runs once.

**Test.** `repeated-relations.test`. Its cases with a UNION, a join and a window were seen failing; the tester's script showed the first.
