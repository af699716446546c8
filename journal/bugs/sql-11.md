# SQL-11: a quoted default or a NULL turned numbers into text

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** The maximum of 9 and 10 was 9 after `lag(weight, 1, '0')`, or in a union with `max(NULL)`.

**Cause.** `lag` used the common type, and aggregates, windows and scalar subqueries gave the untyped NULL the type STRING.

**Fix.** A text default takes the value's type, as in Doris. The untyped NULL stays untyped, and its sum is a BIGINT.

**Cost.** A default that is no number, such as `'n/a'` for a numeric column, is now NULL.

**Test.** `arguments.test`.
