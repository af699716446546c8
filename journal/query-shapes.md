# Query shapes that the benchmark lacked

**Problem.** The query path was tuned on pooled connections, repeating panels and small results.

Unless stated, figures are from `--profile customer --tablets 36000 --queries-per-second 1500` with 4,000 loads a minute on a
32-core VM, in windows of 6 s, with seeds 23 and 47. No run had a violation. docs/benchmark.md has each shape's options. The
reference is the default shape: it does the same useful work, so whatever a shape adds to it is the gap.

## The survey, worst first

A range covers three runs. The other rows are the second window of one run; in those marked \* the host was contended.

| Shape | Query p50, ms | Query p99, ms | Load p99, ms | Nodes, cores | Limit |
|---|---|---|---|---|---|
| 600 slow readers (two runs) | 904, 939 | 3,484, 4,341 | 3,641, 3,214 | 18-20 | Query memory: 85 and 501 other queries **failed** and were retried |
| 100 analysts | 69-75 | 799-896 | 753-894 | 22-23 | The nodes' CPU; see [query-optimizations.md](query-optimizations.md) |
| Random placement \* | 63 | 282 | 791 | 18 | Calls: a week of one table is on [118 nodes](replica-choice.md) |
| Queries that never repeat | 17-33 | 133-290 | 329-742 | 15 | No cache hit, and useless lifting |
| 128 buckets in the large tables \* | 15 | 147 | 507 | 15 | A call for each bucket |
| 3 exports of 480,000 rows, repeated | 7-10 | 68-87 | 195-306 | 10 | The driver: a core for each client |
| Prepared statements | 10-14 | 66-120 | 124-152 | 8-9 | With 1,500 connections, nearly every execution prepares first |
| A connection for each query | 14-16 | 48-75 | 89-114 | 8 | Round trips: sessions sleep 10 times instead of 3 |
| Default | 6 | 22-24 | 47-55 | 8-9 | |
| 1 bucket | 7 | 18 | 49 | 7 | |

TLS and grants on pooled connections left the query p99 [at 25 ms](load-shapes.md), at 600 queries a second. With a TLS
connection for each query, the 32-core runs failed on a wrong option. On an overloaded 8-core VM such a connection cost the
coordinator about 6 ms of CPU. Its public-key operations now run off the event loops (2c0792e), which keep 2 ms; the effect on
latency was not measured.

## Round 1: slow readers took all memory

A streaming result reserves a page for each node, megabytes in all, for as long as its client takes. 200 of them on a
coordinator filled its 966 MB of query memory, and look-ups then failed with "Memory limit exceeded".

| Option | Verdict |
|---|---|
| Hold the admission slot until the last row | Six slow readers would block every large query. |
| Spill results to disk | Moves the limit to the disk that the journal needs. |
| **A limit for unread results, checked before the first row** (8bdcf2f) | Three quarters of the query memory. A user must leave free as much as that user holds, so one user gets half. |

Memory that *other* queries hold is now reported as overload, which clients retry. Exports count as large queries (1b672d3): on a
small table they had filled the dashboards' queue.

The memory errors of look-ups ended, but the latency stayed: p50 402 and 422 ms, p99 3,131 and 2,537, with 157 and 0 refusals.

## Round 2: a refusal cost as much as an answer

The refused clients retried every second, and each attempt fetched a page from every node before it was refused. A plan that is
certain to return many rows is now checked before it starts (cbdfce1).

| 600 slow readers | Query p50, ms | Query p99, ms | Load p99, ms | Other queries refused |
|---|---|---|---|---|
| Before | 904, 939 | 3,484, 4,341 | 3,641, 3,214 | 85, 501 |
| Round 1 | 402, 422 | 3,131, 2,537 | 4,307, 3,128 | 157, 0 |
| Round 2 (two windows of one run) \* | 106, 17 | 2,231, 825 | 2,278, 1,988 | 0, 0 |

**Both p99 still exceed a second.** All 600 start in the same instant of a 6 s window. The likely cause is that every admitted
one then runs at full speed, without a slot, until its socket buffers are full. A scan with a filter is still refused only after
its first pages.

## Round 3: queries that never repeat paid for the cache

Each was [lifted](result-cache.md), so it computed all hubs or customers for later queries that never came. Lifting now waits
for a fragment's second occurrence (f4d75cf), which costs a real panel one more scan.

| | Query p50, ms | Query p99, ms | Session threads, µs a query | Nodes, cores |
|---|---|---|---|---|
| Lift at once | 33, 17, 17 | 290, 180, 133 | 1,788, 1,672, 1,694 | 15.2, 15.0, 15.2 |
| Lift on recurrence | 17, 11, 12 | 167, 88, 118 | 1,443, 1,293, 1,374 | 14.4, 13.6, 13.8 |

Two smaller changes have no measured gain. Formatting integers without boxing (4eebd71) targets a call that was a quarter of
row encoding in a profile, but an export took 1.2 to 2.3 s with it and 1.2 and 5.3 s without. And a week of 128 buckets is 896
tablets, so such dashboards queued with the analysts; `query_large_tablet_count` rose from 512 to 1,024 before they were measured.

## Overload by several users

One coordinator with a 512 MB heap and three nodes, for 60 s, on an 8-core VM with 70 runnable threads; one run. The table has
524,288 rows, and the result cache was bypassed.

| User | Answered | p50, ms | Refused | p50 of a refusal, ms |
|---|---|---|---|---|
| 1,500 connections repeat a group-by | 9,639 | 3,631 | 19,019 for queue delay, 578 at the timeout, 105 for memory | 310, 12,792, 4,048 |
| 2 connections send the same query | 151 | 415 | 1 for memory | 409 |
| 200 connections never read an export | 40 started | | 6,477 | 190 |
| 20 connections sort all rows in a window | 2 | 9,108 | 546 for memory | 609 |

Every refusal was error 1041. The coordinator stayed up, and afterwards no memory or slot was held. Before 80d0aec, a refusal took
the whole queue timeout of 10 s, or hit every user once one had filled the queue.

**What remains.** Queries that each need much of the coordinator's memory fail each other instead of taking turns, and for a
moment they can leave none for a dashboard.

## Parse memory

A query releases its trees once it is planned. A write keeps them while it runs, because they are live, so a few long `DELETE`s with
large `IN` lists could make every query of more than 128 tokens wait. Such statements now share three quarters of that memory
(72fa80d). The text of a statement above 16 KiB is still reserved for its whole run, from a separate budget.
