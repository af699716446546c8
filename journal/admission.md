# One owner for memory, queues and CPU time

## The problem

In 0.1.0, six components each took a share of `Runtime.maxMemory()`, 111% in all. There were three kinds of queue or budget, with
different fairness and error messages. Listings and views were outside all of them, and only query execution yielded its carrier
thread. So one `information_schema` query exited a coordinator, and eight constant expressions stalled it. A query was also
classified by its tables, so a cache hit on a large partition queued with the analysts.

## The design

[docs/limits.md](../docs/limits.md) has the sizes. The module has four concepts:

| Class | Job | It replaces |
|---|---|---|
| `Budget` | A lock-free counter with a limit, a guarantee and a parent. It creates and counts its rejections. | Four ways of counting bytes, two connection semaphores |
| `Reservation` | Memory that grows while work runs: granted or rejected at once, with a `FairShare` by user or table | `LoadAdmission`, the streaming limit of `QueryMemory` |
| `AdmissionQueue` | Weighted permits for work that can wait, fair between users | The query queue, `MemoryBudget`, `MemoryAdmission` |
| `RequestControl` | One request's deadline, cancellation and time slices | `QueryControl`, the waits of `StatementContext`, a park in `RowBatcher` |

The code did not shrink: the main sources grew by about 1,350 lines, mostly for bounds that did not exist before.

## Decisions

Alternatives without numbers were rejected by reasoning, and not built.

| Question | Rejected | Chosen |
|---|---|---|
| How to fit the heap | Fixed shares halve the largest query and statement. One common pool lets sorts reject loads. | A guarantee for each share, and one remainder to borrow from. The cache does not borrow, since it would never give back. |
| The engine's `MemoryPool` is final | Only copying usage between batches misses `reserveStrings`, which must fail before a copy of gigabytes. | One engine pool enforces the queries' limit exactly; usage is also copied to the tree. The tree can lag by one batch for each query, and one test of the engine's message text remains. |
| When a query takes its permit | One for each stage deadlocks, or queues a half-finished query again and again. | One for each query, taken at the first scan and exchanged if later scans raise its group. With more than 1 MiB, it restarts instead of waiting. |
| Permit or cache claim first | With the claim first, a dashboard waits for a queued analyst's claim, and permit holders can wait for a query that waits for them. | Look up, take the permit for the misses, look up again, claim. |
| Weight of a scan | Rows: a fragment uses one core of its node, whatever its size. | Size selects the group; each query counts once. |
| Slow clients | Holding to the last row lets six readers block all. Queueing for each batch slows `INSERT ... SELECT` to one batch for each analyst's query. | Hold until the client has caused 250 ms of waiting. A small query returns its permit at its first rows. |
| Quadratic engine functions | A cost limit low enough to protect others refuses a 1 KiB needle in 1 MiB, which is normally fast. | Run the call on a platform thread, under one permit that outlives the request. Refuse only what could take minutes. |
| Reaching the deadline from ANTLR and Calcite | A parameter through every binder and rule | A `ScopedValue` |
| Idle connections | A short timeout only sets the rate at which a client must reconnect. | Evict the oldest unauthenticated one. |

Yielding removes an accidental bound: 0.1.0 planned only as many large views at once as it had cores. So views now reserve their
tokens. `Stream.iterator()` buffers a whole nested `flatMap`, so listings use `Listing.flatMapLazily`. Request bodies that wait for
admission moved off the heap.

## Measurements

One run each on an 8-core VM with a load average of 10 to 18: one coordinator with 1 GiB, three nodes, and a background client that
sends a load and a query every 50 ms. Seconds: the duration of the case, then the background client's slowest load and query.

| Case | 0.1.0 | Now |
|---|---|---|
| Nothing | 0.06, 0.02 | 0.03, 0.02 |
| 10 gzip loads of 2 GB of spaces, `timeout:2` | 26.0; 8.7, 13.1 | 2.1; 0.10, 0.04 |
| 8 x `locate` of 40,000 in 80,000 bytes, `query_timeout = 1` | 10.6; 8.5, 8.6 | 1.0; 0.04, 0.02 |
| 40 queries of a view with 60,000 `IN` values | 5.7; 5.1, 3.3 | **12.6**; 0.43, 0.44 |
| 4,500 idle HTTP connections | Loads were disconnected | 0.20, 0.03 |
| 8 x `information_schema.columns ... LIMIT 10`, 400,000 columns | Not repeated; it exits | 0.5; 0.21, 0.14 |
| 12 such counts in one `UNION ALL` | Not repeated; it exits | 5.3; 0.12, 0.07 |
| 12 x `SHOW TABLETS ... LIMIT 10`, 82,000 tablets | Not run | 0.7; 0.39, 0.10 |

The views take twice as long, because only two fit the memory at once.

The benchmark ran with `--profile ci --coordinators 1 --queries-per-second 100` for 15 s, twice for each version, at load averages
of 17 to 25. The noise exceeds the differences, and the newer build has other changes too.

| p99, ms | Loads, 0.1.0 | Loads, now | Panels, 0.1.0 | Panels, now |
|---|---|---|---|---|
| `steady` (67 loads) | 73, 57 | 122, 114 | 50, 28 | 58, 30 |
| `analysts` | 336, 536 | 457, 406 | 278, 442 | 348, 161 |
| `slow-readers` | 609, 366 | 967, 304 | 5,804, 2,115 | 4,168, 3,257 |

The steady load p50 was 31 and 28 ms before, and 38 and 20 after. Neither version keeps p99 within twice the undisturbed one beside
these neighbors. On this small profile their scans can count as small, and 64 of those saturate 8 cores. A quiet, larger machine
must repeat this.

### With the result cache

The same benchmark ran once more with `--nodes 3`, a warm-up of 12 s and flight recording, on a shared 8-core VM whose load average
was 42 at the start. The loads and queries had no refusal, failure or wrong answer.

| p50 and p99, ms | Loads | Panels | Point queries | Cores: coordinator, nodes | Neighbor |
|---|---|---|---|---|---|
| `steady` | 71, 205 | 16, 128 | 10, 63 | 0.9, 0.4 | |
| `analysts` | 154, 418 | 48, 202 | 51, 196 | 2.7, 0.2 | 1,581 queries a second |
| `slow-readers` | 244, 888 | 3,196, 6,636 | 2,968, 6,633 | 1.4, 0.2 | 309,000 rows a second |

**Slow readers still miss G19, and the cause is not isolated.** The recording was empty, so there is no profile, and no fix was tried.
Point queries take no permit, yet waited as long as panels, while the nodes were nearly idle. Two untested explanations remain:

- A small query returns its permit at its first rows, so all 600 readers encode rows at once until their sockets are full.
- Panels wait behind the readers in `small_queries`, and point queries wait behind panels for the driver's connections.

The cache's hit rate beside the analysts was 1.0, so that run does not show the effect of heavy scans.
[heavy-neighbors.md](heavy-neighbors.md) continues from here, and replaces the yield.

## Wrong guesses

- Every permit was first held for 250 ms of waiting for the client. In the first run above, 600 slow readers of a small table then
  filled `small_queries`: 6 panels were rejected, as were 528 of the readers' own queries. The second run, in which small queries
  return their permit at once, rejected none. Panel p50 was 583 ms and then 22.
- A test that `locate` ends with a timeout passed before the fix, because the timeout was noticed after the call. The tests now hold
  the permit of `isolated_calls`, or block the call, and need no timing.
- `PeerWatchdog` was taken for loop-confined, like the rest of its package. Reviewing the other thread checks found a real race: a
  group of 64 KiB or more could start its write on a worker thread.

## Outside the tree

HTTP headers (up to 32 KiB for each connection) come out of the remaining quarter of the heap. So did the plan cache and the replica reports of
`SHOW TABLETS` at first. A linear function yields only after a whole batch.
