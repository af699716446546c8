# Testing the cached panels

An independent tester (a model) read the code of [dimension joins](dimension-joins.md), [exact sums](exact-float-sums.md), [the panel rewrites](panel-rewrites.md) and
[top-rows builds](top-rows-builds.md), and compared answers with `enable_result_cache = false` on clusters of three nodes.

## Finds

All came from reading, and were then shown on a cluster. The random queries found nothing.

| Find | Outcome |
|---|---|
| A join returned the totals of another query's filter | [Fixed](bugs/join-totals-key.md) |
| The literals of such queries stayed in the heap, outside the budget | Fixed with it |
| A median and a join's group had the wrong sign of zero | [Fixed](bugs/cached-zero-sign.md) |
| A small table's filter that overflows for a row without a match failed the scan, but not the cached join | `JoinFilters` leaves a filter that can fail below the join. `DimensionJoinTest` has the case |

The generated tests missed the first because they draw literals for one template, while it needs two templates that share a view. Whatever is stored by a view's fingerprint must not refer to the columns of a query's scan.

## What found nothing

| Attempt | Size |
|---|---|
| Hand-written shapes: pruned or empty inputs, overflowing sums, decimal and repeated join keys, constant attributes, window frames, `LIMIT 0` | 47 queries |
| Random joins, time conditions, percentiles, JSON filters and pages with totals, between upserts, updates and deletes. Five dimensions: UNIQUE, partitioned, AGGREGATE, DUPLICATE and by string | 1,505 answers; 120,000 facts and 30,000 rows in each dimension |
| A cached join minus an uncacheable one in a single statement, from four clients on two coordinators with a 48 MB cache, during loads and DDL: added, dropped and swapped columns, truncated, dropped and recovered partitions, a recovered and a swapped table | 1,878 answers and 185 evictions; 96% of the sampled plans had a `ViewJoin` |
| `exec_mem_limit` of 1, 4 and 16 MiB | No query failed only with the cache. One failed only without it |
| Pages of series with 1 to a million distinct values and NULL, distributed by id or by the sort key, while their rows are deleted | 240 answers over 1.5 million rows |
| `CacheDefectTest`'s case for a dimension, on a machine with a load average of 25 to 35 on 32 cores | 20 of 20 repetitions passed |

Not tried: a failover or a lost node during a join, and dimensions of millions of rows.

## Remaining differences

A group that has both -0 and 0 shows either, also in two scans. A join whose pairs of runs exceed a quarter of the cache is joined again at each refresh; that was read in `DerivedData`, and not measured.
