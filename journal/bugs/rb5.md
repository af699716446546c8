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

**Cost.** The type still decides what is returned, sorted and grouped, and what equals a number of the same scale: a quotient that is
shown as 0.00000 equals 0.00000. A query that uses both forms of a quotient computes
both. `SUM(DISTINCT)` and `AVG(DISTINCT)` tell quotients apart by their guard digits. The variance of a quotient is computed on the coordinator.
The record's other points are differences that docs/sql.md lists.

**A regression.** Guard digits leave 22 integer digits, so a view's larger average failed with error 1690 in comparisons, COALESCE, CAST and
arithmetic. Now a guard column is NULL for such a value, and `GuardColumns` computes a row from the rounded columns, as before the fix, exactly
if its guard digits would overflow. Of 1,700 generated queries, those that the first fix answered kept their answers.
The test for an overflow repeats a part of the arithmetic, and the sum of such a
column is two sums: for a million rows, a tester measured 0.59 s of node CPU time, against 0.17 s with the first fix and 0.05 s before it (REVIEW-10).
The cost is quadratic in the operators of one expression: 30 terms over 10,000 rows took 4.2 s instead of 0.2 s.
Dropping the guard digits of wide types instead would have undone the fix for every `sum(a) / sum(b)`.

**A third fix.** `1.0 / 250000 > 0` was false. A number with fewer digits than the quotient shows is no value that a client read from it, so
that comparison now reads 16 fraction digits of a single division, and 9 of anything else. Ordering by all guard digits was rejected: it makes
`1.0 / 3 * 3 < 1` true. With 9 digits, `avg(x) * count(*) = sum(x)` holds for up to ten million rows. An ordering against a DOUBLE constant reads all digits.
A client that strips the trailing zeros of a rounded value that it read no longer finds the row with `=`.

**A fourth fix.** `1.0 / 250000 > 1.0 / 500000` was false. An ordering of two quotients now reads the 16 or 9 digits that both have. The same rule for equality was built and passed the tests, but was
dropped: groups are formed from the shown digits, so a join with a group's key would lose the group's other rows.

**Remains.** Two quotients that look equal are equal, although one of them can also be the greater.

Comparisons of a quotient are not transitive: `2.0 / 3` equals 0.66667, and is also less than 0.6666668. MariaDB 10.11 rounds each
operand to its own type, and answers 1 and 0. But for one row with `a = 2.0` it also answers 0 to `max(a / 3) = avg(a / 3)` and to
`a / 500000 > 0.000001`, which are SQL-18 and this bug. No transitive comparison lets a quotient equal its average, and each equal the value that
is shown, because 0.66667 would equal 0.666666667. So the rule stays.

A quotient of 1e22 or more overflows if ROUND or TRUNCATE asks for more fraction digits than fit in 38, or takes their number from a column.
It also overflows where the fallback would enlarge an expression over 24 times, as in a sum of 150 quotients. One that is too large for the scale of a
comparison counts as the limit of that type, so it equals an operand of 38 nines.

**Test.** `quotients.test`, and `GeneratedQueryTest.agreesWithDuckDbInSpecialForms`, which was expected to fail before.
`AnswerKnownIssuesTest.comparesQuotientsTransitively` and `roundsLargeAverageOfView` are expected to fail.
