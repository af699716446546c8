# SQL-18: a quotient column of a view had two values

**Found by** an independent tester (a model) of the SQL fixes.

**Symptom.** For a column `a / b AS x` of a view, `max(x) >= avg(x)` was false, and `x = (SELECT median(x) FROM v)` found no row.

**Cause.** Since the fix of RB5, comparisons, MIN and MAX read the rounded form of the column, and arithmetic, SUM, AVG and percentiles the
unrounded form.

**Fix.** That part of the fix is undone: a view, CTE, derived table or subquery exposes only the rounded form. The guard digits still reach
the column that stores a statement's own select list, also through UNION ALL.

**Cost.** RB5 is open again. Inside one query, `median(a / b)` and `avg(a / b)` still read the unrounded quotient, and `max(a / b)` the rounded.

**Test.** `quotients.test`, whose expected values for inner queries are now the rounded ones. It was not seen failing; the tester's script showed the bug.
