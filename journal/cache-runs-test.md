# Independent test of the cache's merges, packed rows and build limits

An independent tester (a model) read the changes of [dashboards' CPU time](dashboard-cpu.md) and [query floods](query-floods.md), and tried to make a cached answer differ from a scan. **It found no wrong answer.** All times are from a shared machine.

## Finds

| Find | Outcome |
|---|---|
| After a restart, only two panels of each shape were restored at their first run | [Fixed](bugs/cache-restore-limit.md) |
| Top rows with a range of another column took 2 s, and their scan 70 ms | [Fixed](bugs/cache-top-rows-range.md) |
| `ViewPropertyTest` failed with a `ClassCastException` for other seeds | The fixture combined lookups of plans with and without time cases, which the partitions of one query never have. It now combines only those of one class. |
| No test merged ranks of more than one word, or asserted the query group of keyed views | `RankOrderTest` and `WorkKeySelectorTest` do, and passed at once. |

## What found no difference

| Attempt | Size |
|---|---|
| Random aggregates, top rows, joins, semi and anti joins, and latest rows, over 14 columns with each type's extremes, decimals on both sides of 64 bits, -0, strings of 1,800 bytes and outside the BMP, and NULLs. Keys were BIGINT, LARGEINT, strings and DATETIME(6). Upserts and deletes of 1 to 9,000 rows, and two restarts from disk. | 738 comparisons on one coordinator, with 8 tables of 60,000 loaded rows |
| The same with INT keys, 8 buckets and routing, and one restart of all coordinators | 300 comparisons on three coordinators, with 2 tables of 350,000 loaded rows |
| Two ranges and `a % N < b` over negative values, as aggregates and top rows, by six concurrent clients from a cold cache. Four builds failed and 32 scans bypassed an entry. | 378 comparisons on 1.5 million rows, and 18 with a model outside the database |
| `RestoredCacheDifferentialTest` with the seed 7411 | 7,560 comparisons, 979 restores |
| `routedKeyedAnswersEqualScans` with that seed | 3,240 comparisons |
| `ViewPropertyTest`; `DimensionJoinTest` | 70; 60 new seeds for each shape |
| An earlier tester's generator of queries and concurrent writes, with a new seed, after both fixes | 100 s on three coordinators, with 200,000 rows in each table |
| The benchmark's scenario `bi` at a twentieth of the scale, after both fixes | 733 verified answers |

So the third attempt supports the explanation that [the checker's violations for two ranges](query-floods.md#results) came from the edited filter. That benchmark run was not repeated.

NaN could not be produced through SQL: loads refuse it, and an overflow is an error. `MergeRunsTest` and `PackedRowsTest` cover it. Some restores failed, and were scanned. In the second attempt, whose log has the causes, their views could not follow a later change.

## Does a dashboard still get its views?

28 panels ran for 15 refreshes on 2 million upserted rows, with default settings, changing literals and a restart. Commit 205645f4 maintained all 28. Now 24 are maintained, by their third run, and four scan:

| Filter | From the entry at 205645f4, in ms | Now | Without the cache |
|---|---|---|---|
| `amount > N AND status <> 's2'`, top rows | 1,800 | 132 | 72 |
| Two substring searches joined by `OR`, top rows | 538 | 156 | 151 |
| A time window and `hub = N OR dest = N` | 67 | 93 | 69 |
| A time window and `cust <> N`, by customer | 134 | 224 | 155 |

The last two lose: they exceed `FilterCost`'s limit, and their scans take the nodes' time. Each figure is the median of the five refreshes after the restart, which include builds. The limit was left as it is.

The opposite case remains. `amount > N` in a time window takes 170 to 390 ms from its entry, and 40 to 65 ms as a scan of 12 tablets in parallel, as at 205645f4. It was not profiled.

## Not tried

Kills during the writing of the cache's files with extreme values, DDL beyond that of the differential tests, and a flood beside a dashboard.
