# A cached join returned the totals of another query's filter

Found by an independent tester (a model) of the [cached panels](../panels-test.md), before any release. After `WHERE b = 1 GROUP BY a, b, name` over a join with a large dimension,
`WHERE day >= '2027-01-08' AND a = 1` with the same groups returned the rows with `b = 1`. It took 4,096 groups or more.

**Cause.** `GroupTotals` identified a filter by its expressions, which refer to columns by their index in the query's scan. A view's fingerprint omits unused columns,
such as `day` where the partition's bounds imply the condition. So both queries had one view, and "column 1 = 1" as their filter.

The same key retained all literals for 16 minutes, and counted as 256 bytes. 400 queries with `IN` lists of 5,000 values added 72 MB to the heap, and nothing to the cache's budget.

**Fix.** The key is a hash of the filter over the view's own keys (`ViewReader.computeSelectionHash`), and its size is reserved.

**Test.** `DimensionJoinTest.sharesNoTotalsBetweenFiltersOnDifferentColumns`. The heap was compared by hand.
