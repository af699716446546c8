# SQL-17: a correlated subquery failed on an excluded row

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** Error 1690 for text in a row that an IN subquery had removed.

**Cause.** The domain of the subquery was read below semi joins and without limits, and a decorrelated select list was computed for keys
that no outer row has.

**Fix.** The domain is exact. A nondeterministic outer query is computed once ([SQL-4](sql-4.md)), which also ends its refusal with error
1235. A subquery whose select list or aggregate argument can fail is restricted to the domain. So is one with a HAVING clause that can fail, or with a SUM that can overflow. The conditions of the subquery's own WHERE clause
have no order, as in any SQL query, and as the manual says.

**Cost.** A subquery such as `(SELECT sum(a * b) ... WHERE t.k = o.k)`, or with a sum of BIGINT, DOUBLE or over 26 digits,
reads its outer query a second time, and so do the semi joins below a
domain.

The exact domain made one of 3,000 generated queries so large that it exceeded the memory limit of expressions. So a repeated
relation of over 100 operators, most of them copies, is shared too, and `PlanCost` counts a shared relation once.

**Test.** `repeated-relations.test`. `NondeterministicCorrelationTest` expects a shared relation where it expected a refusal.
