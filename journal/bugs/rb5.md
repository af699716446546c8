# RB5: a quotient lost its digits in an inner query

**Found by** a review of the project's own records.

**Symptom.** `share * 90000.00` was 0 if `share` came from a derived table, CTE, view or scalar subquery, and 0.36 otherwise. Variances and
percentiles of small quotients were 0.

**Cause.** A column of an inner query was rounded to its type, which has four more fraction digits than the dividend.

**Fix.** Every operator that passes a quotient on keeps its guard digits: inner queries, set operations, group keys, DISTINCT, MIN, MAX,
the window functions that return a row's value, and conversions to a common type. A column therefore acts exactly as its expression does.
A comparison rounds both operands from those digits to the greater of their scales, so a quotient equals its own average, median and maximum.

A first attempt passed the digits only to arithmetic and sums, which made them disagree with comparisons and MAX ([SQL-18](sql-18.md)).
Two other designs were rejected. A wider result type changes every average that a client shows. Exact comparisons and group keys make
`1.0 / 3 * 3 = 1` false, let DISTINCT return rows that look equal, and keep a client from finding a row by the value that it read.

**Cost.** The type still decides what is returned, sorted and grouped, and what equals a number without more digits: a quotient that is
shown as 0.00000 equals 0. Arithmetic on a view's quotient can now overflow from 1e22. A query that uses both forms of a quotient computes
both. `SUM(DISTINCT)` and `AVG(DISTINCT)` tell quotients apart by their guard digits. The variance of a quotient is computed on the coordinator.
The record's other points are differences that docs/sql.md lists.

**Remains.** Comparisons of a quotient are not transitive: `2.0 / 3` equals 0.66667, and is also less than 0.6666668.

**Test.** `quotients.test`, and `GeneratedQueryTest.agreesWithDuckDbInSpecialForms`, which was expected to fail before.
