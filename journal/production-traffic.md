# Production traffic, and how to check it without its rows

## Problem

The benchmark's loads had 20 to 100 short rows, 2 MB/s at the target rate. The customer's have 0.3 to 5 MB, and at that size release 0.3.0
(e6e3eecb) collapses. The old checker keeps every row, which is not possible at 1 GB/s. [production-traffic.md](../docs/production-traffic.md)
describes the traffic that was added. This file has the first measurements, and the reasons for the design.

## Where the time goes on e6e3eecb

`benchmark production --build ...`, one run each. **The 32-core machine was shared with builds and tests, at a load average of 110 to 250,**
so the times are far above those of a free machine. They show which phases grow, and must not serve as the baseline of a speed-up.
Times are p50 / p99 in ms.

The limit for a load of 1.5 MB is about 10 ms: 2.3 for four round trips with an fsync each, as measured, and an estimated 3 for parsing on one thread and
4.5 for writing three replicas to a disk that takes 1 GB/s.

| Offered | 11 MB/s and 60 queries/s; 3 nodes | 20 MB/s and 600 queries/s; 12 nodes | 97 MB/s and 600 queries/s; 12 nodes |
|---|---|---|---|
| Visible | 11 MB/s | 20 MB/s | **21 MB/s;** 87% of the loads failed |
| Refused attempts of loads | 17 | 245 | 18,503 |
| All loads | 291 / 10,366 | 4,068 / 21,271 | Infinite |
| Panels | 19 / 166 | 2,459 / infinite | 99% failed |
| Look-ups | 8 / 67 | 130 / 864 | 583 / 1,940 |
| Highest rowset count | 42 | 54 | 330, rising |
| Large loads that succeeded: barrier | 3 / 42 | 93 / 810 | 404 / 966 |
| parse, with all chunks' writes but the last | 30 / 9,363 | 242 / 3,734 | 1,250 / 5,988 |
| forward | 0 / 34 | 0 / 1,885 | 0 / 5,595 |
| queue | 5 / 8,806 | 98 / 8,856 | 1,044 / 8,987 |
| write | 27 / 8,897 | 108 / 1,721 | 1,070 / 1,806 |
| commit | 13 / 1,407 | 703 / 11,313 | 1,930 / 6,357 |
| publish | 28 / 2,380 | 249 / 3,553 | 277 / 5,804 |
| refusals, backoff, HTTP | 6 / 43 | 104 / 7,094 | 30,900 / 49,250 |
| Two-phase loads that succeeded: pre-commit | 276 / 9,445 | 2,012 / 18,285 | 2,963 / 6,201 |
| second phase | 80 / 4,004 | 1,205 / 10,297 | 7,127 / 9,617 |
| Cores: coordinators; nodes; driver | 2.5; 1.2; 0.3 | 5.9; 5.2; 0.7 | 9.9; 7.8; 1.7 |
| Cores of a node: median; p90; highest | 0.39; 0.40; 0.40 | 0.43; 0.48; 0.48 | 0.66; 0.72; 0.77 |
| Coordinator cores: request threads; collector; JIT | 0.6; 0.1; 0.7 | 1.7; 0.3; 0.6 | 3.8; 1.6; 1.1 |
| The whole machine: user; kernel; disk wait; idle | 66; 12; 9; 13% | 85; 12; 0; 1% | 79; 17; 1; 4% |
| The nodes' disk writes | 74 MB/s | 180 MB/s | 363 MB/s |
| Driver's lag, p99 | 5 | 24 | 280, so the run failed |

Why the slowest 1% were slowest:

- **11 MB/s:** they waited about 9 s in the phases that write to nodes, while panels stayed fast. The shared disk is the suspected cause; that was not confirmed.
- **20 MB/s:** the queue (7.6 s on average, of which 1.7 s for `ClusterBacklog`) and refusals after `max_load_queue_delay` (6.9 s). Three loads failed with
  "fewer than 2 voting replicas have staged the rows".
- **97 MB/s:** refusals. Half were for `max_load_memory`, where one example asked for 648 MB at once; a quarter for the queue's delay; a sixth for stalled partitions.

The nodes were evenly loaded, so on 12 nodes there is no tail of hot machines. At the full rate the coordinators spent 250 µs for each row that became visible,
2.4 times as much as at 11 MB/s. A repetition of that run on a still busier machine made 7 MB/s visible.

On 35 million rows, 10 BI and 30 selective queries a second got no answer in 40 s, while loads took 1,306 / 3,358. No answer was wrong in any run.

## Rows are functions

A row's values are a hash of the seed, its key and the load that wrote it. So a load is recorded as its keys: a range for new ones, and 4 bytes for each existing one.
The checker computes the values again after the run, in one pass for each statement and table.

| Option | Why not |
|---|---|
| Keep the rows, as the old checker does | Its heap grows with all rows; 1 GB/s is about two million rows a second. |
| Summarize each load while generating it | A summary by hub, customer and day is nearly as large as the rows, and costs CPU during the measurement. After the run it is known which filter values and times were asked for, and only those are summarized. |
| Check only sampled keys | A panel's sum cannot be checked from a sample. Samples are used only for the columns that no panel reads. |
| Compare with an uncached query | The two would not read the same version, and a lost load would be missing from both. |

These were rejected on paper, and not built.

**Concurrent loads write disjoint keys.** A key stays locked until its load is acknowledged, also across `shipments` and `scan_events`. Then each load
changes an answer by a fixed amount, whatever the order, and that holds for joins, anti-joins and "latest status" too, because they group by the same key. One model,
`QueryTemplate`, therefore covers all 40 or so statements. The price is that two open loads never race for one key; the simulator and the acceptance tests have to cover that.
The two joins that group by `service_level` read a column that never changes, so only the anti-joins would notice a stale `shipments`.

A first preload of 7 s of traffic gave only 38% existing keys at a small scale, instead of 80%: a few large loads locked all keys of a table. With 8,000 spare keys for each
busy table it was 78%. Under overload it falls (12 to 28% in the collapsed runs), which makes the traffic easier, so the report shows it.

**Drivers divide tables, not loads.** If two drivers wrote one table, each would need the other's loads and a common clock to check an answer. The limit is that one driver
carries the hottest table: 250 MB/s at the target.

## Which loads did an answer contain?

The digest of an answer is linear in its counts and sums, so this is a subset-sum problem over the overlapping transactions. The hard case is 200 two-phase commits in one
instant: their replies do not say which of them shared a version. Each row is one run of that case on 48 buckets, with loads of 100 rows and 108 panels a second.

| Search | Undecided |
|---|---|
| Prefixes of the order of acknowledgment, plus any subset of the next 32 | 5 of 3,787 (0.13%) |
| Then again, with each load's interval narrowed by the queries that saw or missed it | 2 of 4,854 (0.04%), both with 100 groups |
| Then Gaussian elimination, with three equations for each row of the answer | 0 of 7,098 |

Elimination matters more for wrong answers than for right ones: without it, a partial load among 200 could only ever be undecided.
The machine was busier in the first run, so the differences are not those of the steps alone. `ProductionCheckerTest` has a case that only each step decides.

Checking took 5 s for 51,000 answers on 3 million rows. For 830 answers on 38 million rows it took 64 s at a load average of 200, since each statement's pass computes all rows.

## The driver's cost

Only 8 to 11 columns are formatted for each row. The others are copied in blocks of eight from 2,048 variants. One thread generates 210 to 390 MB/s, and compresses 80 to 115 MB/s.
So those columns have fewer distinct values than real ones, which would flatter a dictionary encoding; the node protocol has none.

## Wrong guesses

- **Drawing the next arrival from the current rate** skipped whole streams: at a tenth of a low rate, one gap outlasted the warm-up and the window. Arrivals are now thinned from the peak rate.
- **The old test for level rowsets** failed healthy runs. Nodes leave up to 32 large rowsets unmerged, so a steady run with at most 26 on any replica compacted only 46% of what it published.
- **The old retry after 1 s** was not reused: it would send a slow load of 100 MB to all three coordinators.
- **Generating a checkpoint's bodies at once** takes several cores in a burst, just before the measured commits. They are now spread over 2 s; the gain was not measured.
