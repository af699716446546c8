# SQL-3: ORDER BY applied a group key twice

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** `SELECT f(c) AS c ... GROUP BY f(c) ORDER BY f(c)` sorted by `f(f(c))`.

**Cause.** Names were replaced with aliases before the enclosing expression was matched with the group keys.

**Fix.** In ORDER BY, HAVING and QUALIFY, an expression that contains an alias is first bound as GROUP BY would bind it, and is the key if
it equals one. The same step keeps an implicit cast of the key `a` from matching the key `CAST(a AS STRING)` of another grouping set. Two
related leads are fixed too: a constant key such as `curdate()` is NULL in a grand total, and ORDER BY finds named windows.

**Cost.** Such expressions are bound once for each of their levels.

**Test.** `binding.test`.
