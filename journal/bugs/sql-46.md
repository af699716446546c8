# SQL-46: a correlated NOT IN takes quadratic time if its column has NULLs (open)

- **Found by** an independent tester (a model) of clients, loads and answers.
- **Symptom.** `hub NOT IN (SELECT hub FROM stops WHERE stops.id = scans.id)` with 5% NULLs takes 0.5, 2 and 8 s at 20,000, 40,000 and 80,000 rows.
  The equivalent `NOT EXISTS` is fast.
- **Cause.** The comparison is a strict key of the MARK join. The frozen `SemiJoinOperator` pairs each unmatched row with all rows that have a NULL key,
  whatever their correlation key.
- **Fix.** None was tried. As a residual, the comparison would be quadratic for a correlation key with few values, even without NULLs, and the planner
  has no statistics to choose by. A second join that only looks for NULLs would avoid both cases.
- **Test.** `CorrelatedNotInTest` checks the plan, and is expected to fail.
