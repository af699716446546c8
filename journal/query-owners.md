# Owners of cached queries

## Problem

On [336 nodes](many-machines.md), all six coordinators held the same 1.3 GB of deltas and advanced the same entries, so a further coordinator added no capacity for dashboards. Table owners, chosen by hash, sent 79 to 216 MB/s.
[Earlier](cache-misses.md#one-owner-for-each-entry-by-counts), owners had been rejected for the hop, the hottest table and the cold start after a death. Two owners and query groups answer the last two.

## Design

None of the rejected options was built.

| Question | Choice | Rejected, and why |
|---|---|---|
| What travels? | The logical plan. Its caller has checked the privileges and folded the session into it. | SQL text needs the session's state and a second planning. A stage at the caller's versions returns partial groups, and keyed views and joins of views would each need a call of their own. |
| At which versions? | The owner's newest image that is no older than the caller's and has the same catalog and accounts (`CatalogHistory`), or [differs only in what the plan does not use](many-machines.md#fifth-run-the-whole-target-and-its-faults) (`PlanImages`). The caller could have pinned that one itself. | Exactly the caller's image: the owner would retain thousands of images, and revert its states for every late query. |
| Which queries? | Those that could have entries over a table of 100,000 rows or more, decided for each plan shape | All: look-ups would pay a hop for nothing. |
| Who owns them? | The first two coordinators of their table, so that its rows reach one coordinator besides the one that writes them. A busy table's 64 *query groups* can move apart. | A hash of the plan: each coordinator would own some panel of every table, and need all deltas. |
| How many? | Two, both in use | One would save half again, but its death is a cold start. An idle standby's entries save nothing, so their accounts would drop them. |
| Which of the two? | The one with fewer unanswered queries of that shape. After 250 ms the other is asked too, unless it has a backlog. | Waiting for a failed probe takes 0.9 s, and misses an owner that is healthy but still building. |
| The result | One reply of up to 4 MiB; a larger one is computed again by the caller | Pages: an owner's death after the first would fail the query. |

Subscribers other than the delta owner now get only their own columns, since a key filter subscribes wherever look-ups arrive.

## Balance

`OwnerRanking` is the one rule for loads, deltas and queries: the master's assignment, and then the hash. The cost of a load is estimated from its bytes, and that of a query is its time on the owner, without long waits.
`OwnerBalancer` first assigns a busy table to the owners that it has, so a coordinator that joins gets it only by a move. A move keeps one of the two owners, and the same key then rests for 15 s.

`OwnerBalancerTest` has 40 Zipf tables on six coordinators, and costs that vary by half each second. The busiest coordinator falls from over 1.4 to under 1.2 times the mean, and then there are under five moves in ten minutes.
At first a table could move as a whole however many queries it had. That blocked its groups for 15 s each time, and left one table's panels at 1.4 times the mean. Now such a table moves only in groups.

## Results

On 336 nodes at 333 MB/s and 1,000 queries a second; one run each, with other changes between them:

| Each of six coordinators | Before | With owners |
|---|---|---|
| Deltas | 1.3 GB | 0.56 to 0.81 GB |
| Owned work, in cores | Not measured | 0.61 to 0.75 |
| Queries, p50 / p99 in ms | 4,775 / 43,971 | 33 / 936 |

A third of the queries had an owner, and 3% of those were also sent to the second one. The 2,400 builds a minute were first uses of partitions of about 6,000 rows, mostly of tables that are too small for an owner; the gaps were as small.
The deltas fell by less than 2/n, because the logs keep what their budget allows: at least 20 s of subscribed versions, and older ones up to 30% of it.

With three coordinators on a **shared machine**, and 60 BI queries a second on 2 million rows, the two owners held 18 MB of arrangements each and made 3,600 and 4,400 advances. The third held none, and made 700.

With `--fault coordinator-kill` at scale 0.1 and 30 BI queries a second, on that machine, the worst panel p99 of 5 s was 733 ms, and the others were under 100 ms; no query failed. That is one run,
with tables of at most 1.5 million rows. A paused owner and a new observer under traffic were not timed.

## Three against six coordinators

Commit 8af5ab2d ran on an otherwise idle machine of 32 cores, with `--observers 0` and `3` in turn and the data in memory:

```sh
bin/yardmaster benchmark production --scenario bi --scale 1 --seed 45 --preload-rows 8000000 --nodes 6 \
  --warm-up-seconds 40 --seconds 20 --drain-seconds 10 --coordinator-cores 4 --observers 3 --directory "$(mktemp -d -p /dev/shm)/c"
```

Each run had 281 queries and about 40,600 loaded rows a second, no failed query or load, and no violation. The sizes are one sample of `/metrics` in the last 4 s of the window.

| Run | Coordinators | Cores of each | Cores in all | Cache of each, MB | Keyed bytes of each, MB | Queries, p50 / p99 in ms | Loads, p50 / p99 in ms |
|---|---|---|---|---|---|---|---|
| 1 | 3 | 2.61, 1.83, 2.91 | 7.34 | 183, 111, 232 | 78, 0, 77 | 12.8 / 179 | 31 / 185 |
| 3 | 3 | 1.41, 2.43, 2.34 | 6.16 | 97, 195, 220 | 0, 78, 78 | 10.5 / 123 | 26 / 116 |
| 5 | 3 | 1.53, 2.54, 2.36 | 6.41 | 102, 162, 215 | 0, 79, 79 | 11.0 / 123 | 27 / 114 |
| 2 | 6 | 1.39, 1.35, 2.26, 1.62, 1.18, 1.44 | 9.19 | 107, 108, 203, 97, 73, 122 | 0, 71, 81, 59, 65, 0 | 12.9 / 167 | 30 / 140 |
| 4 | 6 | 1.32, 1.28, 2.24, 1.77, 1.27, 1.36 | 9.22 | 108, 109, 188, 104, 97, 73 | 0, 76, 76, 77, 0, 58 | 12.7 / 159 | 29 / 135 |
| 6 | 6 | 1.46, 1.38, 2.52, 1.38, 1.35, 1.20 | 9.26 | 68, 113, 213, 122, 96, 117 | 58, 76, 78, 0, 65, 0 | 13.7 / 169 | 33 / 119 |

**The work divides only in part.** By medians, the mean coordinator's CPU time fell by 28% and its cache by 31%, where an even division would save 50%. The total CPU time rose by 44%.
The busiest coordinator went from 2.54 to 2.26 cores, and the largest cache from 220 to 203 MB; the ranges of the former overlap. Keyed bytes did not divide: four coordinators held 58 to 81 MB each, instead of two with 77 to 79 MB.
Latency did not improve.

**These runs do not show a sustained rate, so G27 is open.** The rate was fixed, no coordinator averaged more than 2.91 of its 4 cores, and the window was 20 s.
The CPU time includes loads and JIT compilation, which still took 1.2 to 1.5 cores in all with three coordinators and 1.9 to 2.1 with six.

## Checks

`CacheDifferentialTest` has rounds in which every table has owners, and now also compares while a coordinator is dead or paused. `QueryRoutingTest` covers fresh loads, privileges, errors, cancellation and large results.
Two defects were put into the code by hand:

| Defect | Found by |
|---|---|
| The codec loses `DISTINCT` | Both routed forms of `CacheDifferentialTest` |
| The owner does not wait for the caller's journal index | Two cases of `QueryRoutingTest` |

No test compares answers across a move by the balancer; the benchmark's checker did, in runs with such moves.

## Not done

- A former owner keeps advancing its entries while it owns another query group of their table. [Weights and limits](slow-coordinators.md) came later.
- Keyed views are not copied to a new owner, but those of a table [now have one query group](dashboard-cpu.md#one-query-group-for-keyed-views).
- The cost of advances in the background is assumed to be 0.3 of the table's writes. Memory is not balanced at all.
- All deltas of a table have one owner.
