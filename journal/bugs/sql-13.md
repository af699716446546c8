# SQL-13: a BOOLEAN equalled neither 'true' nor 'false'

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** `delivered = 'false'` selected nothing, and `CAST(delivered AS JSON)` was `1`.

**Cause.** Both treated a BOOLEAN as an integer.

**Fix.** Text that is compared with a BOOLEAN may spell one, and a BOOLEAN becomes `true` or `false` in JSON, also in `json_contains`. From
the leads: two JSON values are compared without their white space. A JSON number is still compared with a string as text, and `$.key`
selects nothing in an array, as in MySQL; the manual says so.

**Cost.** A comparison of two JSON values parses both. GROUP BY and DISTINCT still see stored white space.

**Test.** `arguments.test`.
