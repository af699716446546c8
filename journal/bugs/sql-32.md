# SQL-32: a cheap string expression was refused as too costly

- **Found by** the long run of `GeneratedQueryTest` with seed 1, in one of 100,000 queries. Commit 2786a892 refuses it too.
- **Symptom.** `instr(replace(x, 'a', '货运'), x)` got error 1105 with an estimate of 33 GB for one row. `x` is computed from a VARCHAR(16), in a
  correlated CTE with a window and a LIMIT.
- **Cause.** `PlanCost` gave every output of an aggregate or window the length of its longest input, and at least 512 bytes.
- **Fix.** A group key or a window's input column keeps its bound, and a call gets that of its arguments. `GROUP_CONCAT` is estimated as before.
  The query's estimate is now 251 KB.
- **Test.** `ExpressionLimitTest.boundsEachColumnOfAggregateOrWindow`.
