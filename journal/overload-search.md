# An independent search for requests that stop the main job

## Problem

The [admission work](admission.md) fixed a list of overload faults in 0.1.0, and was tested with that list. Nobody had tried to overload
the features that came after it. This search was done without a part in that code: by reading for memory, time and state that no budget
counts, and then trying each guess.

A background client sent a 50-row load, and a `COUNT(*)` to each coordinator, every 200 ms. **It never saw a wrong count.** The 8-core
VM had a load average of 25 to 75, so all times are upper bounds, and even idle periods had waits of up to 0.4 s. Most cases ran once.

## The faults of 0.1.0

Three coordinators of 1 GiB and five nodes of 256 MiB, before and after the changes below. No process exited, and there was no election.

| Case | Outcome | Slowest background request, s |
|---|---|---|
| 171 truncations of 365 empty partitions | Done | 0.21, 0.22 |
| Six tables of 325 x 1,024 tablets | Refused by `max_replicas_per_node` | 0.08, 0.08 |
| 150 x 1,024 tablets instead; three `SHOW TABLETS` of them | Done | 0.38, 0.57 |
| 8 queries of `information_schema.columns` over 400,000 columns; 12 in a union | Answered | 0.31, **1.15** |
| 60 nested `least` calls of 1 MB strings | Error 1037 | 0.13, 0.17 |
| Quadratic `locate`; gzip of 2 GB of spaces | Ended at the timeout, or refused | 0.17, 0.92 |
| 40 and 100 queries of a view with 60,000 `IN` values | Answered, but one timed out in `parse_trees` | **2.6, 2.8** |
| A failed load with 2,000 wrong dates, then a correct one | The second succeeds | 0.40, 0.50 |
| Defaults of 1 MB; 912 views of 1 MB | Refused by named limits | 0.51, 0.74 |
| 4,500 idle HTTP connections | No load lost its connection | 0.22, 0.21 |

The view's case missed the goal of 1 s; [its fix](#the-view-with-a-long-list) came later.

### The disk quota

Five nodes had `disk_quota_bytes=600MiB`, of which `min_free_bytes` takes 256.

- After 153 MB of loads, the fullest nodes had used 260 MB, and one fell to 214 MB free for a second.
- `TRUNCATE ... FORCE` freed nothing for 43 s, because replicas are dropped after the node's next report.
- With two interleaved tables and reports every 10 s, four nodes lost 15 to 43 MB at once, 35 s after the drops. Nothing was moved, and only the
  background client wrote. The space had not returned 20 s later.

The last is the reported pattern, at a smaller size. It matches the node's source: a replica is merged once it has been idle for 60 s,
a merge ignores `min_free_bytes`, and its inputs stay for `stale_rowset_retention`. The fall to 32 MB was not reproduced.
A coordinator cannot prevent this, since a compaction limit only rises. The manual's headroom, twice the largest tablet, was too small:
all recently loaded tablets are merged at the same time.

## New faults

One coordinator, or three where stated, and three nodes; each had 256 MiB.

| Request | Before | Cause | Change, and the result |
|---|---|---|---|
| 200 concurrent cached `COUNT(DISTINCT)` with 5,000 groups | **Exit** | Answering from states reserved nothing, took no permit and yielded, so all were decoded at once | `WorkingMemory` charges the query. All 200 are answered. |
| A cached group key of 2 KB, and loads of 8,000 rows | **Exit** | A dictionary stores the string once, and merges copy it for each row. An advance had 64 MiB on any heap. | A run knows its decoded size, and `StateAdvancer` has a pool. The entry is dropped, and the scan names its limit. |
| A partial update of 15,000 keys, while a panel sums 900 columns | **Exit** | Only the written bytes were reserved, not the images | `KeyImages` reserves as it grows. The version is a gap. |
| 2,000 distinct queries with `LATERAL VIEW` | **Exit** | The plan cache gave constant rows no weight | They count. That plan has since lost its rows. |
| 3,300 sessions with a user variable of 60 KB | **Exit** | Only each session had a limit | They share `session_state`; the 280th is rejected. |
| 40 queries that explode a JSON array of 900 KB | **Exit** | Each kept the array's tree | One element is parsed at a time. All are answered. |
| One `json_set` with 15 such values | **Exit** | The limit on strings applied only to the result | It applies to the values first. |
| 300 `SHOW QUERY PROFILE`, three coordinators | Loads waited 9 s; an **election** | Each copied every peer's records | They queue for memory. Loads waited 0.2 s, on a build that also had other changes. |
| 4 `json_contains` of two 400 KB arrays | Ran past the timeout and the disconnect | It is quadratic, and was not among the isolated searches | It is isolated, and refused at this size. |
| A load into a table whose cached panel expands each row a billion times | About one core stayed busy without a query | A background advance had no request, and so no deadline | It has 10 s. |
| 400 staged two-phase loads into 1,600 tablets, never committed | 84 MiB of each node's heap after 18 s of loading, and growing | Only each replica had a limit | `PrecommitLimit` refuses the 150th, at 41 MiB. |
| 1,000 abandoned pre-commits, then a deletion in 300 partitions of another table | Every load and query waited 2.9 s | Replay visited all unfinished writes for each partition | One pass over the table's. The deletion took 0.3 s, not 3.1. |
| A partial update that deletes 600,000 keys | Rejected as retryable, though it could never fit. Six had a small load rejected. | 350 bytes a key, without headroom | `KeySet` uses spare memory, and deletions need none. It succeeds. |
| A sort with `exec_mem_limit` of 2 MiB | 2.7 MB of unreserved heap for each 105 MB spilled | The index of pages | It counts towards the query. |
| A failing `CREATE TABLE AS SELECT` while the recycle bin is full | The bin's error hid the query's | The drop is refused | The error has both. The table still remains. |

The master checks the limit on pre-commits, as it does the catalog's, so no record changed. By reading, `TransactionMonitor` also listed every
pre-committed tablet on the master's loop, and searched a list for each. It now does the first in the background, and uses sets; the gain was not measured.

## One aggregate exited every node

Ten concurrent aggregates with keys of 1 KB had exited a node of 256 MiB that also held 41 MiB of pre-commits. Fresh nodes survived the same queries,
so it looked like a fault of small, full heaps. That was wrong. With five times the rows, **one such query exited all three fresh nodes of 1 GiB**, at default settings.

The engine keeps a column's strings in one array, and copies it into one half as large again before it reserves that. So the peak is 2.5 times
`query_memory_bytes`, in two arrays: up to 825 MiB, where the serial collector's old generation has 683. Concurrent queries had hidden this, because each got only a part of the pool.

| Option | Verdict |
|---|---|
| Advise a lower `query_memory_bytes` | It leaves the defaults unsafe. |
| Learn each node's limit from the error message of a probe | Not built: the protocol promises neither that text nor that the probe allocates nothing. |
| Limit every fragment | It would fail queries that work. Numeric aggregates, `DISTINCT`, joins and sorts over 24 or 45 million rows all reached the node's limit without an exit. |
| Limit the fragments that aggregate, join or sort strings | Chosen: `query_max_fragment_memory_bytes`, a sixth of the default heap. |

Afterwards 265 such queries, 1 to 40 at a time, all got error 1037 from nodes that also held the most pre-commits allowed for a table. No node exited.
The price is that such a fragment of 170 to 330 MiB now fails, and that other heaps need the setting. By arithmetic, three
fragments that fill the pool and copy at the same moment could still exhaust the heap; 45 queries at that concurrency did not.

## The view with a long list

Each row adds one change. The last column is the longest wait of a background request, beside the first burst after a start.

| Build | Queries | Load average | Coordinator's CPU, s | Wait, s |
|---|---|---|---|---|
| Before | 40 | 13 | 23 | 0.30 |
| Concurrent misses of one text share a plan | 40 | 27, 22 | 4.6, 6.0 | 0.85, **2.2** |
| Loops over the list check their time slice | 100 | 25 to 30 | 8.0, 8.5, 8.4 | **3.2, 3.1, 3.0** |
| A long plan queues for `expression_memory`, 8 at once; its estimate skips constants | 100 | 34 to 37 | 5.0, 7.6, 5.4 | 0.52, 1.01, 0.42 |
| 4 at once; waiters get the plan directly | 40, 100 | 15 | 2.9, 4.6 | 0.11, 0.42 |

The profiles showed two causes.

- Every query that missed the plan cache parsed the view itself. Garbage collection took a third of the CPU time, and the queue of `parse_trees` was 6 s long.
- An execution of the cached plan walks the list about ten times: to estimate, prune, match views and encode. That takes 9 ms, and several times as long before it is compiled.
  It took no permit if the result was cached, so 100 of them filled the carriers' queue, in which another request waits at each of its steps.

Sharing the plan alone made the wait worse, because parsing had staggered the executions. The checks did not help the first burst, since a request's first ten slices are free.
In later bursts they lowered the wait from 0.30-0.73 s to 0.16-0.42 s. The final weight admits four such plans at once, fewer than the carriers of the benchmark's coordinators.

Waiters first looked the shared plan up in the cache. Once 140 other large plans had filled that, 100 closed-loop connections queued to parse the view again: five timed out, and the
background load waited 2.1 s. The cache had presumably not admitted the plan, so it is now handed over directly. The same sequence then had one miss and a wait of 0.16 s.
100 queries with distinct texts still parse the view 100 times; beside them the wait was 0.43 and 0.63 s.

Plans below the permit's threshold still queue for the carriers: 100 closed-loop connections with 15,000 values gave waits of 0.31, 0.40 and 0.77 s.
A CPU allowance for each connection was considered and not built. Each of 100 connections on five carriers computes only 5% of the time, like a busy client of lookups.
Charging short requests also needs their CPU time, which virtual threads do not report; elapsed time would charge every wait that `RequestControl` does not see.

## Large loads that read stored rows

A streamed partial update that created keys committed only if its partitions had no other commit meanwhile. Beside one sender of small loads,
five of five such loads failed. Any deletion likewise failed a large update of existing keys, and any load one that had looked up sums.

| Option | Verdict |
|---|---|
| Hold other commits during the load | Rejected: a slow sender would stop the table. |
| Spool the rows, and repeat the load during a hold | Not built: the hold lasts as long as the load, and has 2 s. |
| Commit regardless | Rejected: it loses a concurrent change of the omitted time. |
| Check the other commits' deltas against the load's keys | Built in 8d05c56 and dd6bff8, and removed in 0f6808c. |
| Read the keys again from the nodes | Chosen. |

With deltas, the work grew only with what others changed, and six of six loads of 200,000 new keys succeeded. But deltas are derived state, which no load may wait for.
A wrong one could have lost an update of the time column, and the load still starved with the cache off or after a gap.

Now `KeyReadSet` keeps the keys and times that it read, and compares them exactly with a second read. It does so once without a hold, which finds real conflicts,
and again under the hold for only the partitions that have changed since. `SumReadSet` reads nothing, because the partition's bound says how much others
have added. Replay's check of the read versions is unchanged. The existing hold let every commit with read versions pass, which these small loads have too, so a hold can now name its load.

Three coordinators had two senders of small loads into the same partition, with a median of 0.05 to 0.07 s. The load average was 28.

| Large loads | Succeeded | Slowest small load, s |
|---|---|---|
| 200,000 new keys | 6 of 6 | 0.27 |
| 1 and 2 million new keys | 3 of 3 | 0.20 |
| 100,000 random keys among 3.2 million rows, read again in lists of 2,048 | **0 of 3** | 2.07 |
| The same, read again by one scan of their range | 3 of 3 | 0.72 |

The first guess was that a key's lookup costs as much as 16 scanned rows. It is over 100, so lists are now used only if the partition has 256 rows for each key.
The range of new, ascending keys is empty, so their number hardly matters.

A load can still starve if its second read exceeds the hold's 2 s, or if its keys outgrow a third of the free load memory.
Large updates that delete the same keys still conflict with each other.

This work also found that lookups named no partitions. A partial update of a temporary partition read the regular one, and so stored that one's time.

## What held

| Test | Result |
|---|---|
| A spilling sort, ended by its timeout, `KILL`, a disconnect or `query_max_spill_bytes` | No file or reservation remained |
| `group_concat`, percentiles, windows, `window_funnel`, `DISTINCT`, joins and `explode_numbers` over endless rows | Timeout or error 1037 |
| 16 cached `COUNT(DISTINCT)` of 2 million values | Error 1037 |
| 3,000 distinct recurring plans over 20 partitions | 50 MiB of live heap |
| Eight concurrent loads of 20 MB into a table with cached panels; 300 columns into 1,000 partitions | Loaded or rejected, but the background load waited 3.6 and 3.5 s |
| Failing and timed-out `INSERT OVERWRITE`; the same statement in a loop | No temporary partition remained; refused once the bin was full |
| 3,000 failed loads, and 200 listings of them | Under 0.6 s |
| Profiles and `EXPLAIN` of 24 MB of constants; 40 nested derived functions; `json_extract` with 2,000 paths | Refused by named limits |
| Small uncached scans beside aggregates that fill the nodes' query memory | None of 180 failed |

## Wrong guesses

- Wide keys first held, because each load exceeded the size of a delta and so dropped the entry. The fault needed narrow rows with a computed wide key.
- The expensive advance first did nothing with a table of one row, for which no entry was built.
- `json_extract` with thousands of paths looked like 2 GB of text, but the engine checks the length as it writes.
- `json_set` first seemed to hold, because the timeout of 2 s ended it before the heap was full.
