# SQL-22: a repeated CTE with a window function computed its select list below the outer WHERE

**Found by** an independent tester (a model) of the SQL fixes.

**Symptom.** `json_parse(payload)` beside `rank() OVER (...)` failed with error 1690 for a row that the outer query filters out.

**Cause.** The select list was merged into the projection with the window before the filter had passed it. The order of the rules changed
when the fix of SQL-4 gave both references one operator tree.

**Fix.** `PredicatePushDown` merges into a projection with a window only after all filters have moved.

**Test.** `repeated-relations.test`. It was not seen failing; the tester's script showed the bug.
