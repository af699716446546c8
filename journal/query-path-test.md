# A test of the query path

An independent tester (a model) read the changes to the result cache, admission and the planner since 0.3.0, and ran the likeliest attacks on real
clusters. The machine was shared, with one to three runnable threads for each core, and each row below is one run. No wrong answer and no leak showed.
One wait without a limit is fixed: [CACHE-8](bugs/cache-8.md).

## The cache under writes

One statement joins a cached query with the same query under a new literal, by `UNION ALL`. The second is always scanned, at the same versions, so answers
can be compared while loads are in flight. The tables had 33 columns and each key model. Every 5 s each coordinator's panels moved to other columns, so
subscriptions changed between the chunks of a load. The pages had offsets on both sides of each rounded limit.

| Run | Comparisons | Differences |
|---|---|---|
| Partial updates, merges, deletes, two-phase commits and added columns. Three coordinators of 0.3.0 were upgraded one by one, the level was raised to 4, and then members were paused and killed. | 9,996 | 0 |
| 23 loads of up to 36 MB with repeated keys, beside small ones | 344 | 0 |
| Loads of up to 8 MB on heaps of 384 MiB, which evicted deltas and caused 227 gaps | 1,468 | 0 |
| Generated panels, compared between writes, with four faults | 486 | 0 |

A subscription to no column at all (`COUNT(*)` alone) also held.

## Permits

40 clients ran 14 kinds of queries for 30 s with `query_small_concurrency=4`: look-ups, merging scans of 60 columns, joins, windows and exports. They had timeouts from 1 s,
`KILL QUERY` and dropped connections, while one node was paused and another killed. Queries waited in the queues for small, medium, CPU-intensive and memory-intensive
queries, paced fragments and merge memory. None started to answer or failed more than 0.7 s after its timeout, and afterwards no permit was held or awaited.

Reading found no cycle: a fragment that holds merge memory waits for no other permit, and a query's claim on an entry is computed without its thread.

## The planner

| Rewrite | Reference | Result |
|---|---|---|
| Lists of 17 rows, over 14 column types with NULLs and literals of other types | An `OR` of equalities | 992 equal, 408 refused in both forms. Also equal under pruning and in maintained entries. |
| Chains of up to 40 `IF`s | The same with inverted conditions, which is not flattened | 150 chains, no difference |
| Expressions up to 950 deep in aggregates, filters, groups and sort keys, under upserts | A scan | Equal |
| Stored arithmetic on quotients | Fractions | 7,030 values exact, and 50 with a DOUBLE's precision, presumably of expressions that could exceed 38 digits |
| Comparisons of decimal quotients with coarser numbers | Fractions | Equal |
| 144 queries that would fail on a hidden row, on five kinds of view | A table of the visible rows | Equal, except for the constants that fail at once, as documented |

## Tests that depended on the machine's speed

- **The limit on an entry's lag.** `CachedWritesTest` and `DashboardPanelTest` expect a maintained answer right after a write, and a pause of 1 s would have made that a scan.
  The limit is now `query_result_cache_max_lag`, which the shared cluster and the differential tests raise. Polling instead would also have accepted a rebuild.
- **The coverage of `CacheDifferentialTest`** was the share of maintained samples times the share of advances among advances and builds, counted during the queries.
  Entries also advance on a timer. In a round that waited for a restart, it counted 12 advances, against 1,100 to 2,000 in the others.

| Measure of coverage | Runs | Why |
|---|---|---|
| Counters during the queries | 0.577; earlier 0.496 to 0.57 | Slow rounds lose advances. |
| Counters over the whole round | 0.585, 0.562 | Rejected: it adds the copies of a restart's warm-up, which a faster machine makes more of. |
| Each panel's first query after the writes, which only an advanced entry can answer | 0.611 and 0.626; 0.607 on two cores, which took 2.5 times as long; 0.616 for the first 8 rounds of the long variant | Chosen. The limit rose from 0.5 to 0.53, the same fraction of the usual value. |

The cost accounts should not drop a test's entries on a slow machine. Each charge is bounded by a count of rows, and by an estimate from those bounds the largest table that is upserted, in
`CachedWritesTest`, uses half of the allowance of 0.5 s. The unit tests have a virtual clock. `QueryWarmUpTest` still needs one replayed query to end within the warm-up's 8 s.

## Not tried

Replica moves and decommissioning under cached reads, observers, all 420 rounds of the long variant with the new measure, and rates above 65,000 upserted rows a second.
