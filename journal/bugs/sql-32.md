# SQL-32: a cheap string expression is refused as too costly

- **Found by** the long run of `GeneratedQueryTest` with seed 1, in one of 100,000 queries. Commit 2786a892 refuses it too.
- **Symptom.** `instr(replace(x, 'a', '货运'), x)` gets error 1105 with an estimate of 33 GB for one row. `x` is computed from a VARCHAR(16), in a
  correlated CTE with a window and a LIMIT. The same expression over a plain derived table is answered.
- **Cause.** `PlanCost` overestimates the length of `x`. Which operator loses the bound was not found.
- **Remains.** No fix was tried. The result is an error, never a wrong row.
- **Test.** `agreesWithDuckDbInALongRun` is unchanged, and fails on this query. An expected failure there would hide wrong answers.
