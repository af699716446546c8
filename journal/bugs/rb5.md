# RB5: a quotient lost its digits in an inner query

**Found by** a review of the project's own records.

**Symptom.** `share * 90000.00` was 0 if `share` came from a derived table, CTE, view or scalar subquery, and 0.36 otherwise. Variances and
percentiles of small quotients were 0.

**Cause.** The placeholder with the guard digits ended at each select list.

**Fix.** An inner query, also a UNION ALL, has a column for each form of a quotient, and column pruning drops the one that is not used. The
statistical aggregates take the unrounded form. The record's other points are differences that docs/sql.md lists.

**Cost.** Arithmetic on a quotient of an inner query can now overflow from 1e22, as it does inside one query. The variance of a quotient is
computed on the coordinator.

**Test.** `quotients.test`.
