# Top rows with a range of another column were 30 times slower than their scan

**Found by** [an independent tester (a model)](../cache-runs-test.md). Commit 205645f4 has it too.

**Symptom.** `WHERE amount > N AND status <> 's2' ORDER BY ts DESC, id LIMIT 20` took 1.8 to 2.4 s from its entry, and 70 ms without the cache, on 2 million rows with 100,000 amounts. The answers were right.

**Cause.** The view has a series for each amount and status, and an answer merges the first rows of every selected series. `FilterCost` counted the seeks, which are few for one range, and not those rows.

**Fix.** It also counts the first `LIMIT` rows of each selected series, unless all conditions are equalities. Above the usual limit the query scans, which took about 130 ms, and a literal that recurs gets its own entry.

**Test.** `FilterCostTest.scansForTopRowsOfAWideRangeAndUsesTheSameViewForANarrowOne` failed before the fix.
