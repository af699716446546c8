# WRITES-26: a quotient of integers was stored with the precision of a DOUBLE

**Found by** an independent tester (a model) of the write path.

**Symptom.** `SET us = ns / 1000` stored a wrong last digit in 128 of 1,000 rows.

**Cause.** As in Doris, such a quotient is a DOUBLE. [CLIENTS-26](clients-26.md) covered only decimal quotients.

**Fix.** If `SET`, `VALUES` or the outermost select list of an INSERT gives it to an integer or DECIMAL column, it is computed exactly and
rounded once. So are up to 16 operators `+ - * /` around it: `Fraction` rewrites `a / b + n` to `(a + n * b) / b`. It bounds both terms from
the operands' types, and keeps the DOUBLE if one could exceed 38 digits, so no statement starts to overflow. Decimal quotients with guard digits
were rejected, because `1 / 3 * 1.5` would be stored in an INT as 0.

`ROUND`, `FLOOR`, `CEIL` and `TRUNCATE` to constant digits are exact too, and count as four operators each. The engine divides only to the nearest value, so the sign of the
remainder says whether that is one unit too far.

**Remains.** Inside another function or larger arithmetic, an inner query, a set operation, under DISTINCT, or as a group or sort key, it is the DOUBLE that docs/sql.md
describes. `DIV`, or a CAST of the dividend to DECIMAL, is exact everywhere.

**Test.** `quotients.test`.
