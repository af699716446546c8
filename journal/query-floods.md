# Floods of costly queries

## Problem

Beside 200 uncached queries a second, [loads took 3.6 / 9 s](bi-costs.md#at-full-size) (p50 / p99), and none of those queries seemed to be answered. There were four causes, and the one that we had guessed was not among them.

## The wrong guess

The guess was that `audit_code % N < N` is pulled up into one view with a group for each row. So the first change was a limit on such views (`FilterCost`, below). **It changed nothing:** loads still had a p99 of 2.6 s.
A unit test of it then failed for a column with few values, which showed why. The conjunct is a comparison with the operand `audit_code % N`, so each query has a view of its own, and should never have been built.

## A retry looked like a recurrence

One coordinator had started 173 builds in a minute. A view is built when it occurs for the second time, and three things made a single query count twice: a hedge to the second owner, the client's retry after a refusal, and
the first minute after a start, in which every large miss is built. An overload causes the first two, so it fed itself. The builds also bypass the queue that refuses scans.

| Option | Verdict |
|---|---|
| Forget the view when its query is refused | Leaves the hedge and the first minute, and needs a message to the peers |
| A budget of time for each plan shape, paid by its misses | A build of a view with a group for each row costs many scans, and is charged too late |
| Build only after a query has scanned | Loses the shared build after a restart |
| **That, but each shape may have two unused builds** (`SpeculationLimiter`) | Chosen. A hit frees the slot, so dashboards keep their early builds. |

At a third of the scale, on 12 cores of a **shared** machine, with 60 uncached queries a second; p50 / p99 in ms, one run each:

| Build | Loads | Panels | Selective queries |
|---|---|---|---|
| Before | 274 / 2,129 | 72 / 1,762 | 80 / 1,873 |
| With `FilterCost` | 376 / 2,644 | 98 / 999 | 99 / 935 |
| Also with `SpeculationLimiter` | 201 / 708 | 42 / 207 | 45 / 236 |

## The driver hid the answers

Its connections take queries in order, so in an overload they spend the window on those of the warm-up, which were not counted. `uncached_queries.per_second` now counts every answer during the window. The latency of these
queries is still `Infinity`, as it must be for an open loop above the capacity.

## The pacer kept its target from the cold start

With the builds gone, cheap queries still had a p99 of 240 to 1,400 ms on an idle 32-core VM, and it followed the [pacer's](heavy-neighbors.md#pacing-scans) target:

| Filter of the flood | Target at the end, in ms | Queries, p99 | Loads, p99 |
|---|---|---|---|
| None | 30 | 24 | 307 |
| `audit_code % N < N` | 68 | 236 | 577 |
| Two ranges | 136 | 384 | 873 |
| `md5(concat(audit_code, N)) <> status` | 272 | 451 | 1,099 |
| `audit_code % N < audit_code + N`, with `target_publish_latency=10ms` | 270 | 1,406 | 1,533 |

The target doubles when fewer scans do not help, as while the JIT compilers run. It decayed with a half-life of 5 minutes, or followed the mean latency down. But a flood keeps that mean at the target.

| Option | Verdict |
|---|---|
| Bound the target by the lowest recent latency | By estimate, the troughs under a flood are no lower than chance makes them on a slow disk. Not built |
| Stop all scans periodically to measure the latency without them | Needs the coordinators to agree on a time, and long fragments do not drain. Not built |
| **A half-life of 2 s, which grows to 5 minutes while the same level keeps proving necessary** | Chosen (`PublishLatencyTarget`). Alone it left the model's slow cluster 276 of its 1,000 cores. |
| **Also restore the limit when a lower target has proved futile** | Chosen |

**The price** is the first minutes on a cluster whose publishes are always slow. The median limit in the model of `ScanConcurrencyLimiterTest`, with 1,000 idle cores and 40 publishes a second:

| Mean latency | Rule | Minutes 0 to 2 | 2 to 4 | 16 to 31 |
|---|---|---|---|---|
| 40 ms | Before | 289 | 728 | 573 |
| | After | 14 | 683 | 736 |
| 200 ms | Before | 338 | 411 | 1,024 |
| | After | 4 | 125 | 1,074 |

Setting `target_publish_latency` avoids it.

## Filters that are costly on a view

The guessed case does exist, for `a % N < b` or two wide ranges. `FilterCost` counts the values that the coordinator visits for the filter alone, and allows an eighth of the scan's rows, or 100,000. Times were rejected, since they rise in an overload.

- A build counts the distinct operands, and ends at that limit, for an hour. Its first step cannot decide, because a column with 20,000 values looks unique in one tablet.
- An answer estimates its visits from the dictionaries (`SearchCost`), and scans above the limit. That covers views that have grown, and ranges whose cost depends on the literals. The entry gets no credit for such a query.
- A substring search counts only the strings that contain its literal, by a sample.

Keyed views and joins of views do not have the second check.

## Substring searches after a start

On 1,000 nodes, searches had a p50 of 16 s while the coordinators were half idle. They all waited for one first build, whose nodes make two passes to truncate series that have one row each. Locally that build took 47 s of CPU for 2.9 million
rows, over half of it in repeated hashing and sorting.

- A truncated build now streams once its first step has returned over half of the rows.
- The builder sorts again only when it has as many rows as the known series can hold.
- After 4 s, queries scan beside a first build, within the [limit on such scans](cache-overload.md).

These three were not timed apart.

## Results

With all these changes, at a third of the scale on 12 cores of a **shared** machine: 20,000 rows, 38 panels and 100 selective queries a second, after a warm-up of 40 s. One run each; p50 / p99 in ms.

| 80 queries a second with the filter | Loads | Panels | Selective queries | Costly queries answered a second | Idle CPU | Pacer's target |
|---|---|---|---|---|---|---|
| None | 45 / 613 | 5 / 16 | 6 / 19 | | | 20 |
| `audit_code % N < N` | 161 / 666 | 15 / 73 | 16 / 80 | 31 | 16% | 20 |
| Two ranges | 175 / 801 | 17 / 86 | 20 / 150 | 35 | 8% | 31 |

The loads' p99 is mostly the phase `clusterBacklog`, also without a flood, so it is a weak test. The two ranges exclude negative codes, which the checker does not model, so their answers were not verified.

On a 32-core VM that ran nothing else, with 5 million preloaded rows, 50,000 rows, 108 panels and 300 selective queries a second, after a warm-up of 45 s. One run each, and the earlier builds were not run beside them:

| Flood | Loads | Panels | Selective queries | Answered a second | The same before the pacer's change | Core-seconds that the VM waited for its host |
|---|---|---|---|---|---|---|
| None | 160 / 261 | 7 / 22 | 7 / 31 | | | 97 |
| `audit_code % N < N`, 120 a second | 187 / 337 | 11 / 56 | 12 / 60 | **18** | 41 | 203 |
| `md5(...)`, 12 a second | 178 / 309 | 10 / 52 | 11 / 71 | 3.3 | 3.7 | 113 |

**G25's latencies are met, but the first flood is answered at under half of the capacity.** The pacer stayed at its minimum of 4 fragments on each owner, with a third of the CPU idle. That VM often waited for its host, which the pacer cannot
tell from congestion; no run separated the two. The next step is a higher target while cheap queries are fast. The capacity without other traffic was not measured.

Cold starts of `bi`, with a warm-up of only 15 s:

| Build and size | BI queries | Substring searches | Failed |
|---|---|---|---|
| Before the changes to the pacer and to first builds; 28 million rows on an idle 32-core VM | p99 of 9 to 12 s in the first 10 s of the window | 11,354 / 20,987 | No refusal, but 78 queries were open 3 s after the window |
| After them; the same size | p99 of 13,812, 9,004, 3,219 and 205 in each 5 s | 8,068 / 17,627 | None, with 25 s to finish |
| After them; a third of the scale | p99 of 7,059, 432, 78 and 63 in each 5 s | 44 / 1,347 | None |

**No query failed, but many take over 10 s during the first half minute,** and the searches gained little. G23's 35 million rows were not run.

The five [slowest panels](bi-costs.md#the-32-panels) were profiled once, before the changes to first builds. Both portal panels still scanned at refresh 14, and the other three had no single hot spot that was cheap to remove. None was tuned.
