# Small gaps in the rules for views

## Problem

Of 32 realistic panels, seven scanned or merged millions of rows only because a rule was missing. Each rule below is independent of the others, and its panel shows its gain by itself.

| Panel | Cause | Rule | Rejected |
|---|---|---|---|
| Filter on a JSON field | The path counted as a varying literal, so the document became a key, and each refresh parsed it | The keys are the largest parts of a filter without a varying literal (`FilterOperands`) | |
| `SUM(CASE WHEN due < NOW() ...)` | Each second was another view | The comparison is constant before the time, after it and for NULL. Each case is an aggregate over a time window (`TimeCases`) | A `UNION ALL` in the planner would triple uncached scans. Integers are left out, because the panes of a number that only resembles a time are as many as the rows |
| Distinct customers by hour | The pane was the last key, so the time filter gave a range for each hour and customer. Above 250,000 ranges, the pairs were hashed | Such views sort the time before the counted value (`RangeOrder`), which leaves about a hundred ranges | Bitmaps would be a second layout. The first guess was that hashing needed to be faster; the direct count existed, and was never reached |
| Percentile of a `DOUBLE` | Assumed never to repeat | With the cache, values are counted, and the query starts again without that if they are too many | Buckets are not exact |
| `COUNT(*) OVER ()` with a page | A window runs on the coordinator | The page is joined with an aggregate (`WindowTotals`) | Without the cache it would double the scan, so that plan is unchanged |
| `LIKE`, `<>` and `OR` on one column | Evaluated for each row of the view, without prefix sums | Decided once for each value in a run's dictionary (`KeyPredicate`) | Beside an equality the rows are fewer than the values, so it stays with the rows |

[Floating-point sums](exact-float-sums.md), [dimension joins](dimension-joins.md) and [builds of top rows](top-rows-builds.md) have their own files.

## Results

4 million events in the last day and 1 million shipments, a third of the size at which the gaps were found; one coordinator and three nodes, with 14 loads a second. The figure is the median CPU time of all processes
for a refresh, in ms, of up to nine refreshes after five. **The machine was shared,** with one to two runnable threads for each core, and the code was still being compiled: unchanged panels vary between 10 and 50 ms. Each figure is from one run.

| Panel | Before | After |
|---|---|---|
| Filter on a JSON field | 74 | 21 |
| Overdue share; last hour against the previous one | 166; 71 | 43; 23 |
| Distinct customers by hour | 985 | 36 |
| Percentile of a `DOUBLE` | 1,196 | 37 |
| Page with a total | 133 | 9, and 197 without the cheaper build |
| Substring search | 169 | 88, and 221 before `KeyPredicate` |
| Panels under 50 ms, of the 21 that were run | 10 | 17 |
| Their mean | 201 | 48 |

The figures are sums of the coordinator's and the nodes' medians. Above 50 ms remain the substring search, [paging](top-rows-builds.md#results), and narrowly the `DOUBLE` sum and the top customers. Every cached answer equalled the uncached one.
The other 11 panels are look-ups, portal queries and those with state for each shipment.

A substring search still tests a million values. The distinct count still visits each pair of pane and customer, so at full size it will take about three times as long.

## Under 40,000 changed rows a second

`--scenario bi --scale 0.4` with 6 million rows, 60 queries a second and one coordinator, on 12 cores, before the key index existed: the cluster was overloaded, with a median of 2.6 s. 3,701 answers were verified without a violation.

| Share of the coordinator's samples | Work |
|---|---|
| 36% | Advancing keyed views |
| 21% | Compactions |
| 11% | Advancing other views |
| 8.6% | Hits of top rows, of which 3.9 in a filter for each row. That led to `KeyPredicate` |
| 2.5% | Hits of aggregates |
| 1.3% | Queries with a `ViewJoin` |

The same run with the key index, `KeyPredicate` and other changes had no failure, a median of 12 ms and a p99 of 286 ms, and verified 3,875 answers. The 13 panels without state for each shipment had medians of
5 to 25 ms. Their p99 was 28 to 62 ms, except for the top customers at 222 ms. Keyed views took 38% of the samples, compactions 29%, and the queries themselves 15%. The target's 300 queries a second on 35 million rows were not run.

So hits are a small part, and maintenance is what to make cheaper. With a ratio of 8 between runs, each changed row was hashed and sorted again many times, which led to [merges by rank](run-merges.md).
