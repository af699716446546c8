# SQL-31: a correlated look-up with OR grouped the whole inner table

- **Found by** an independent tester (a model) of the fix of [SQL-30](sql-30.md).
- **Symptom.** With `WHERE id = 7 OR id = 8`, a correlated sum over 4 million rows failed with error 1037, as in the previous release.
- **Cause.** `OuterKeyFilters` copied only single comparisons to the inner key.
- **Fix.** It also copies AND and OR of such comparisons, and `<=>`.
- **Test.** `plans.txt`.
