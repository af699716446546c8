# SQL-12: LARGEINT behaved as a DECIMAL

**Found by** an independent tester (a model) of the planner and executor.

**Symptom.** `CAST(1.9 AS LARGEINT)` was 2, LARGEINT `1 / 300000` was 0.0000, and `&` of a value from 2^63 was NULL.

**Cause.** The planner had no type for it other than DECIMAL(38,0).

**Fix.** `SqlTypes.LARGEINT` exists while a query is bound. A CAST to it truncates, sums and products keep it, and its quotients are DOUBLE.
The nodes have no 128-bit operators, so a bit operator or `hex` fails for a value outside BIGINT.

**Cost.** `/` and `AVG` of a LARGEINT have the precision of a DOUBLE, as in Doris.

**Test.** `arguments.test`.
