# RB5: a quotient loses its digits in an inner query (open)

**Found by** a review of the project's own records.

**Symptom.** `share * 90000.00` is 0 if `share` comes from a derived table, CTE, view or scalar subquery, and 0.36 otherwise. Variances and
percentiles of small quotients were 0.

**Cause.** A column of an inner query is rounded to its type, which has four more fraction digits than the dividend.

**Fix.** The statistical aggregates take the unrounded form of a quotient in their own query. An attempt to pass both forms out of an inner
query gave a column two values (SQL-18), which was worse, and was undone. One unrounded value would change the result types and comparisons
of stored views. A CAST of the quotient to a wider DECIMAL keeps its digits. The record's other points are differences that docs/sql.md lists.

**Cost.** The variance of a quotient is computed on the coordinator.

**Test.** `quotients.test`, and `AnswerKnownIssuesTest.keepsPrecisionOfQuotientFromView`, which is expected to fail.
