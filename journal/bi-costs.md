# What BI queries cost the coordinators

## Problem

At G23's rate, 300 queries a second took 19 to 22 coordinator cores, and one of [two runs](goals-on-one-machine.md#a-repeat-of-the-bi-run) had a p99 of 2.7 s. The slowest panel was a list over an anti join,
so the guess was the rebuild of its top rows.

A profile at scale 0.4 (14 million rows, seed 22) showed no rebuild, and the keyed views' answers were 1% of it:

| Share of 8,427 samples | Work | Grows with |
|---|---|---|
| 26% | Advancing keyed views, over half of it cache misses in the arrangements | The changed rows |
| 22% | Substring searches | **The queries times the rows** |
| 15% | Compactions of views | The changed rows |
| 8% | Advancing other views | The changed rows |
| 5% | Joins with the customers | The changed rows |

A search had a view by tracking number, and evaluated `LIKE` for each value of its dictionary. At full scale that share costs six times as much, where the others cost two and a half times. In the slow run the searches
took 22 s, longer than the nodes keep a version, which probably explains the 26 refused attempts.

## Changes

| Change | Before | After |
|---|---|---|
| `SubstringFilter` searches a dictionary's bytes as one text for the pattern's longest literal part, eight positions at a time. `LIKE` sees only the strings with a match. | 1,867 samples; p50 249 ms | About 150; 38 ms |
| Each slot of an arrangement has a Bloom filter of one byte, since a key is sought in every run of 31 partitions | 1,251 samples in `readKeys` | 988 |
| Top rows of a keyed view are built again in the background once a third of their reserve remains | Queries waited for a pass over all rows | Not timed by itself |

Together, coordinators took 5.7 cores instead of 7.4, and queries 17 / 239 ms instead of 25 / 418 (p50 / p99; one run each, on 12 cores of a shared machine).

- **The Bloom filter gained less than expected.** The guess was that probes without a match dominate. Most of the remaining time reads the rows that do match, at two or three cache misses for each bit-packed column.
  Storing a key's rows together, or reading them once for all views, is the next step.
- **A larger reserve would not have helped the list.** Updates remove a constant share of its rows each second, so four times the reserve lasts only a constant time longer.
- **After a compaction of the facts, all queries of a join with the customers waited** for the first to join the new run, for up to 1.2 s. That join is the sum of the joins of the run's parts, so the others now go on with those. It came after this comparison.
- `String.indexOf` would search faster, but needs a copy of the bytes, and its intrinsic is turned off because it has no safepoint.

## At full size

With these changes and with queries routed to owners, on 32-core VMs that ran nothing else. Each row is **one run,** and the earlier build was not run beside it. Times are p50 / p99 in ms.

| Scenario | Warm-up | Queries | Loads | Cores: coordinators, nodes | Core-seconds that the VM waited for its host |
|---|---|---|---|---|---|
| `bi`, seed 22, which had 35 / 2,659 on 22 cores | 70 s | **11 / 110;** searches 68 / 134 | 117 / 187 | 8.7, 1.4 | 241 |
| `bi`, seed 25 | 55 s | **All 344 searches failed;** the script lost the other figures | | | 691 |
| `bi`, seed 22 | 55 s | The script's timeout ended it before the window | | | 1,683 |
| `selective`, seed 21, which had 4 / 30 on 6 cores after a warm-up of 60 s | 40 s | **12 / 1,534** | 256 / 2,560 | 15, 5 | 138 |
| `single-table` at 50,000 rows/s, with 300 selective queries a second | 30 s | Panels 5 / 20; selective 5 / 18 | 130 / 201 | 4, 1.5 | 3 |
| The same beside 200 uncached queries a second | 30 s | **Panels 538 / 1.4% failed; selective 215 / 4,816** | **3,613 / 9,050** | 18, 8.5 | 6 |

- **G23 is met once the views exist, but a cold start is not reliable.** Whether the host or the shorter warm-up caused the failures is unknown. The same holds for the slow `selective` run.
- **G25 is not met.** No uncached query finished, so their rate was far above three times the capacity, which remains unknown. The coordinators were the limit: 8 cores in request threads and 4 in the collector.
  The likely cause, not profiled: `audit_code % N < N` is pulled up, so the cache builds a view with a row for each code and filters all of it at each query.
- **The median load mostly waits in the phase `clusterBacklog`:** 148 ms in `selective` and 79 ms in `bi`. So the limit on versions is where to look for the slower loads beside selective queries.

## The 32 panels

With 15 million events beside small loads, on three coordinators with 8 GiB and 12 cores of a **heavily shared** machine. A panel's cost is the median CPU time of its refreshes 6 to 14, in all processes. The panels
ran in two sessions, and all answers equalled a scan.

**27 of 32 cost under 50 ms in every measurement, against 13 before keyed views, and a 28th did in one of two.** These did not:

| Panel | CPU in ms | Why | `EXPLAIN` |
|---|---|---|---|
| A portal's recent shipments | 415 | Its view for all customers was not built within 14 refreshes. [Top rows are costly to build](top-rows-builds.md), and misses must first pay a quarter of that. | `incremental`; by its rule, `costly` after five such scans |
| A portal's scans by day | 202; 31 | The same, but one session had its view in time | Likewise |
| Substring search | 533; 108 | Its view took 49 s of CPU to build, and a refresh still reads every tracking number | `conditional` |
| Top customers by revenue | 57 | It ranks all groups | `incremental` |
| Never picked up | 52 | It evaluates all keys of one hub | `incremental` |

The last two include 8 and 11 ms of the nodes' time for loads.

## Later checks

**Routing has not slowed selective queries.** Three alternating runs on an idle 32-core VM, with 8 million rows on a tmpfs, seed 43, a warm-up of 45 s and a window of 20 s:

| Build | Queries, p50 / p99 in ms | Loads | Coordinator cores |
|---|---|---|---|
| Before owners and the cache on disk | 4.3 / 20, 4.5 / 24, 4.6 / 20 | 31 / 67, 32 / 88, 31 / 56 | 7.2, 7.9, 7.4 |
| With them | 6.3 / 30, 4.7 / 21, 3.6 / 16 | 42 / 86, 33 / 68, 25 / 50 | 11.0, 7.7, 5.8 |

So the slow run above was probably its cold start on 35 million rows.

**G25's query is not uncached.** In a profile at a third of the scale, on shared cores, the build of a view took 21% of the coordinators' CPU time and all running queries 8%. None of the 1,322 queries was answered.
That fits the guess that they wait for a view with a group for each row. That guess was wrong; see [floods of costly queries](query-floods.md).
