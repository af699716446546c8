# SQL-18: a quotient column of a view had two values

**Found by** an independent tester (a model) of the SQL fixes.

**Symptom.** For a column `a / b AS x` of a view, `max(x) >= avg(x)` was false, and `x = (SELECT median(x) FROM v)` found no row.

**Cause.** Since the fix of RB5, comparisons, MIN and MAX read the rounded form of the column, and arithmetic, SUM, AVG and percentiles the
unrounded form.

**Fix.** That part of the fix was undone at first. With the second fix of [RB5](rb5.md), MIN, MAX and comparisons read the guard digits
too, also inside one query.

**Test.** `quotients.test`. It was not seen failing; the tester's script showed the bug.
