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

Both p99 still exceeded a second; round 4 has the cause.

## Round 3: queries that never repeat paid for the cache

Each was [lifted](result-cache.md), so it computed all hubs or customers for later queries that never came. Lifting now waits
for a fragment's second occurrence (f4d75cf), which costs a real panel one more scan.

| | Query p50, ms | Query p99, ms | Session threads, µs a query | Nodes, cores |
|---|---|---|---|---|
| Lift at once | 33, 17, 17 | 290, 180, 133 | 1,788, 1,672, 1,694 | 15.2, 15.0, 15.2 |
| Lift on recurrence | 17, 11, 12 | 167, 88, 118 | 1,443, 1,293, 1,374 | 14.4, 13.6, 13.8 |

Two smaller changes have no measured gain. Formatting integers without boxing (4eebd71) targets a call that was a quarter of
row encoding in a profile, but an export took 1.2 to 2.3 s with it and 1.2 and 5.3 s without; see
[its CPU time](query-optimizations.md#encoding-large-results). And a week of 128 buckets is 896
tablets, so such dashboards queued with the analysts; `query_large_tablet_count` rose from 512 to 1,024 before they were measured.

## Round 4: the slot did not cover the start of an export

The guess was that each export encodes rows without a slot until its socket is full. That was one part. A profile of one
coordinator and 16 nodes showed:

- Each of 39 admitted exports fetched 7.5 MB of pages, but released its slot after the first 256 KiB.
- The live heap grew by about 200 MB in 7 s, with collection pauses of up to 409 ms.
- Row encoding was a quarter of the session threads' 165 samples, and the work before a first batch 38%. The sockets were only a
  third full at the end; in a run that filled them, encoding was 46%.

| Option | Verdict |
|---|---|
| Smaller pages | The memory limit would admit more exports, and each opens every tablet. Not built. |
| Start fragments as the client advances | A late fragment may find its version compacted. Not built. |
| A send buffer of 128 KiB | In a trial, an export queued 0.24 MB in its socket instead of 3.8, and fetched 6.0 MB instead of 8.3. But it limits a distant client to about 256 KiB a round trip. |
| **`TCP_NOTSENT_LOWAT` of 128 KiB** | Chosen. It limits only unsent bytes, and needs epoll on the MySQL port. |
| **A class for exports with one slot, held for 250 ms after the first rows** (1afea46) | Chosen. The work is the same, but at most four start in a second. Waiting clients do not reconnect. |

The runs used `--profile ci --nodes 16 --coordinators 1 --tables 25 --buckets 48,4,1 --tablets 10800 --queries-per-second 50`, for
15 s after a warm-up of 8 s. The 8-core VM was overloaded by other work, so **the latencies are only indications**.

| 600 slow readers, by run | Load average | Query p50, s | Query p99, s | Load p99, s | Driver, CPU s |
|---|---|---|---|---|---|
| Before | 31, 39, 63 | 7.2, 7.2, 5.0 | 10.0, 8.7, 11.1 | 6.0, 6.5, 4.2 | 10.1, 10.6, 10.0 |
| With the slot | 32, 46, 66 | 0.03, 5.3, 3.5 | 1.1, 6.3, 4.7 | 0.6, 3.4, 3.4 | 6.5, 6.8, 7.2 |
| With the slot and the small send buffer | 34, 55 | 0.13, 1.3 | 0.9, 3.6 | 1.2, 2.7 | 6.4, 6.3 |
| With the slot and `TCP_NOTSENT_LOWAT` | 40 | 0.09 | 1.2 | 1.0 | 6.4 |

The socket option by itself, in three alternating runs on loopback with 524,288 rows. CPU time is that of the sessions and their
event loop.

| | Unread export: MB in the socket | Its CPU, ms | Export read at once, ms | Its CPU, ms | CPU of a ping, µs |
|---|---|---|---|---|---|
| NIO | 4.1 | 40, 31, 34 | 366, 250, 196 | 178, 192, 165 | 103, 117, 131 |
| epoll with the option | 0.11 | 11, 7, 12 | 243, 243, 235 | 136, 143, 156 | 74, 80, 69 |

The slot's cost is that the 40th of simultaneous exports starts after 10 s. A scan with a filter is not known to be an export, so it is
neither paced nor refused before its first pages.

On `customer` with both changes, in one run of 27 s, load p99 was 241 ms and nothing was refused. **Query p99 was still 1,447 ms**,
although half of the 32 cores were idle. The driver used up to 4.7 cores and lagged by 74 ms at p99, so part of that may be the
driver's own queue. We did not profile it.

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

## Queries that need much memory failed each other

Only 2 of those 548 window queries succeeded, and for a moment they could leave no memory for a dashboard.

| Option | Verdict |
|---|---|
| Reserve an estimate at admission | There are no statistics for the selectivity of a filter or the length of strings. |
| Block in the reservation | The engine's pool is frozen and only throws, and queries that wait with their memory can deadlock. |
| Retry after a backoff | The queries would fill the pool again together. Kept only for memory that a result being read holds. |
| **One slot for queries that hold more than a quarter of what is free; the others restart once they have it** (1afea46) | Chosen. The threshold falls as the pool fills, so small queries keep a share. A query restarts for the slot at most once. |

20 connections repeated a window over 300,000 rows for 20 s, and two a small group-by. One coordinator with a 512 MB heap, on an
8-core VM with a load average of 29, 31 and 42 before, and 15, 17 and 38 after.

| Three runs | Windows answered | Until the last answer, s | Windows refused | Group-bys answered | Group-bys refused |
|---|---|---|---|---|---|
| Before | 16, 31, 17 | 22, 22, 21 | 1,062, 1,115, 634 | 128, 136, 73 | 9, 9, 6 |
| After | 49, 52, 37 | 31, 29, 30 | 0, 0, 0 | 1,582, 1,974, 867 | 0, 0, 0 |

The cost: two queries that each need a fifth of the memory would fit together, but now run one after the other.

## Health checks waited behind the sessions

Every HTTP route ran on a virtual thread. The health checks now share one platform thread, and `/metrics` has another (6dbe328).
660 connections kept two carrier threads busy, at a load average of about 40.

| p50 / maximum, ms | `/api/health` | `/api/ready` | `/metrics` |
|---|---|---|---|
| Before, one run | 698 / 1,980 | 815 / 2,376 | 690 / 1,978 |
| After, two runs | 17 / 72, 14 / 85 | 16 / 193, 17 / 1,144 | 32 / 93, 33 / 170 |

Earlier runs probed from the load generator's own Python process, and were discarded: they showed maxima of up to 5.7 s before and
3.4 s after. The outlier of `/api/ready` was not profiled. It needs a read barrier, whose lock a virtual thread can also take.

## Parse memory

A query releases its trees once it is planned. A write keeps them while it runs, because they are live, so a few long `DELETE`s with
large `IN` lists could make every query of more than 128 tokens wait. Such statements now share three quarters of that memory
(72fa80d). The text of a statement above 16 KiB is still reserved for its whole run, from a separate budget.
