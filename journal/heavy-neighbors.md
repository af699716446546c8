# Loads and dashboards beside heavy neighbors

**Problem.** G19 allows load and panel p99 twice their undisturbed values, or 150 ms, beside one heavy neighbor. After
[the admission redesign](admission.md), 600 slow readers still took panels to 6.6 s, for an unknown reason. The benchmark's analysts
were answered from the cache, and the requests that had stopped release 0.1.0 had no scenario.

The analysts now add `audit_code % N < N` with a new `N`, and `heavy-requests` has those requests.

## Results

`--profile customer` with small data on one 32-core VM; one run each, not alternating, without a violation. Each cell is the load p99 and the panel
p99 in ms, and the neighbor's throughput. The runs of 0f6808c lasted 15 s and the others 30 s, so one spike decides a p99.

| Neighbor | Release | c9b654d, 671aea3 | 0f6808c |
|---|---|---|---|
| None | 110, 31 | 43, 12 | 45, 17 |
| 100 analysts | 1,149, 359; 146 a second | 120, 55; 101 a second | |
| 600 slow readers | 151, 40; 92,000 rows a second, 10,758 refusals | 88, 30; the same rows and **refusals** | 63, 33; 74,000, no refusal |
| Large DDL | 1,515, 423; 0.10 a second | **152**, 34; 0.10 | **205**, 33 |
| Bulk loads | 267, 67; 514,000 rows a second | **186**, 29; 566,000 | **264, 227**; 666,000 |

| Heavy case on 0f6808c | p99 | Case | p99 | Case | p99 |
|---|---|---|---|---|---|
| `nested-expressions` | 54, 14 | `idle-connections` | 33, 9 | `large-defaults` | 42, 9 |
| `string-searches` | **675, 485** | `column-listings` | 63, 28 | `large-views` | **271**, 39 |
| `compressed-spaces` | 42, 19 | `tablet-listings` | 43, 20 | `truncations` | 78, 18 |
| `large-in-list` | **700, 640** | `failed-partitions` | 140, 17 | `large-tables` | 119, 24 |
| `cross-joins` | 63, 22 | | | | |

Beside the analysts, the main traffic's own ad hoc queries had a p99 of 1.2 s, since they queue with them as the same user.

## A yield did not yield

Point queries take no permit, yet had waited as long as panels. A test with two carriers, and 8 or 40 virtual threads that call
`Thread.yield()` every 2 ms, shows one way: a virtual thread that a platform thread starts then **does not run at all** (over 1.5 s
in four of four configurations). A yielding thread returns to its carrier's own queue, and a carrier looks at outside submissions only when
that is empty. With a timed park in place of the yield, the median wait was 1 ms.

| Option | Verdict |
|---|---|
| A permit for computing | It must be returned wherever a thread blocks, and most of those places do not know the request. Not built. |
| Move long requests to platform threads | A running virtual thread cannot move, and nobody knows in advance which are long. |
| **A rate limit: after 20 ms, each slice is charged to three quarters of the carriers, and its thread parks for the debt** | Chosen. Nothing is held. It replaces the yield, and the rule that put long computations into `small_queries`. |

Its cost: long computations never get the last quarter of an idle coordinator.

Virtual threads have no CPU clock, so a slice is wall time, capped in case it blocked. The first version had no pause below the limit.
Its own test then failed on an overloaded machine: preempted slices exceeded the cap, were undercharged, and never parked. A capped
slice now always parks, and the test has slices of 15 ms too.

## Part of the wait was the driver's

With that fix, slow readers on `ci` still gave a panel p99 of 2.8 s, in seconds in which loads took 80 ms. The driver sends loads from
Netty, but its 600 readers shared their carriers with the measured connections. They now have platform threads, for both builds. A
rerun on the same overloaded 8-core VM was worse (4.8 s, with the generator 655 ms late), so **neither change has a gain of its own
measured end to end**, and `ci` has no result on a quiet machine.

Both guesses of the earlier entry were at most minor: `small_queries` was full only in the first 3 s of 15.

## Pacing scans

Six large queries on each of three coordinators put about 2,000 fragments on the nodes at once. A node starts a thread for each.

| Option | Verdict |
|---|---|
| Fewer large queries | One query alone is over 100 threads on the benchmark's 32 cores, and six are too few for a real cluster. |
| A fixed limit for each node | It protects nodes with cores of their own, but not a shared host or disk. |
| A fixed limit for each coordinator | The benchmark needs about 10, and 300 real nodes over 1,000. |
| Adapt it to this coordinator's write latency | An observer, or a coordinator that owns no busy table, has no samples. |
| **Adapt it to the time from `Commit` to `Visible`** | Chosen. Both records carry the master's time, so every coordinator replays the same samples, without a message. A slow minority replica does not count, as it does not for a load. |

Only the last was built. A slow publish multiplies the limit by 0.5 to 0.8, once per round trip. A fast one adds at least 1%, but
only while a fragment waits, so that a quiet hour does not build up a limit for the next analysts' first burst. That holds about the 96th
percentile at the target, so it also reacts when only a few tables' nodes are busy. Beside the analysts the limits were 6 to 13.

- **The target must adapt too.** With slow disks, a fixed 20 ms would leave a whole cluster 4 fragments. A baseline that each coordinator
  measures while it is idle includes the others' scans, and they would raise each other's without end. So the target doubles only
  when the shared samples have called for a net decrease by 100, and then decays.
  With a factor of 1,000 and a half-life of 2 minutes, the model's slow cluster got a median of 307 of its 1,000 cores; with 100 and 5 minutes, over 500.
  From the samples alone, a cluster that is slow by itself cannot be told from one held at the target, so such a cluster still loses some throughput until the operator sets the target.
- **Paused fragments return their permit after 20 ms.** Otherwise a query that reads one stage while another holds the permits would deadlock.
- **Each user may always run one fragment,** because real fragments take minutes and cannot be preempted. Many distinct users can therefore exceed the limit.
- **A shuffle** waits for one permit and then counts all its fragments. One shuffle can still fill a shared host.
- **`medium_queries`** is new because a paced query holds its permit longer, and 64 of them would have blocked the same user's panels.
- A fragment that starts late needs its version, so pacing ends after 5 minutes. With a `stale_rowset_retention` far below the
  default, a long paced scan can fail with `VERSION_COMPACTED`.

## Slow readers were refused

An open export holds 8.4 MB on `customer`, so one user's share admits 43 on a coordinator. The other clients were refused 10,758
times in 30 s. They now wait, for up to three minutes.

Serving all 600 at once was not built. Starting fragments as the client advances loses the version of a long export. Leaving the pages on the
nodes moves 600 buffers into each node's heap. Spilling takes 14 GB.

## Large DDL

| Change | Before | After |
|---|---|---|
| Replicas are created in rounds of 8,192. The master had built, sent and checked a million in single tasks, and merging the replies was quadratic. | 441 profile samples on the master's loop, 288 in the merge; 14.3 s | 133; 6.5 s (3 nodes, busy 8-core VM, one run each) |
| A new layout is replayed from arrays. `createPartition` was 30 of 43 samples of the master's preview, and 76 of 86 of the replay. | The slowest load beside each statement took 329 to 345 ms on `customer` | 396 ms for a cluster's first such statement, which runs cold code; 106 for the second. Five in a row (`large-tables`): at most 179. |

A round starts at most 100 ms after the previous one. Otherwise one paused node would cost each of 120 rounds half a second.
Placement, preview and replay are still one step each. Splitting them needs a record for a table that is only partly defined, and was not built.

## Bulk loads

The slow seconds came about every fifth load, with 500 MB a second of disk writes and a commit p99 of 84 ms. A node merges five rowsets of one size, and all
144 replicas had the same rowsets. The master now raises each node's compaction limit after a delay of its own, of up to 20 µs for each loaded row.

Load p50 fell from 44 to 26 ms, and the p99 of the commit phase to 29. In 14 of 15 seconds no load took over 119 ms. In the other, the driver's own
generator was 186 ms late, probably because it built the 40 MB body then. It now does that before the run. The second run was half as
long, so it did not reach the merges of 25 loads. Pacing the chunks was not tried: it would make the bursts rarer, but no smaller.

## Three heavy cases

- **`string-searches`** had one stall of 0.6 s, although the search runs on a thread of its own. The intrinsic of `String.indexOf` has no safepoint, so
  a collection stops all other threads until the search ends. In a test, `System.gc()` beside such a search took 287 to 628 ms, and 5 to 17 ms with the
  intrinsic disabled. The launchers now disable it; the worst-case search takes 2 to 8 times as long. The alternatives were a second implementation of four frozen functions, or refusing searches that work today.
- **`large-views`** adds 15 MB a second to the catalog, so each coordinator writes a snapshot every 4 s, and the spikes had about that period. The image is now
  synced every 4 MiB. That cause is inferred from the timing.
- **`large-in-list`** takes 10 ms a request once its plan is cached, in four parts of 2 to 3 ms. That is below the CPU limiter's allowance, and a shorter allowance
  would charge only half of it. 100 such requests queue for five carriers. **Any request of a few milliseconds on enough connections does the same.**

## After all changes

c8b77d1, seed 7102, 40 s each in this order, on a quiet host. Load p99 and panel p99:

| None | Analysts, 125 a second | `string-searches` | `large-in-list` | `large-views` | Large DDL | Bulk loads, 690,000 rows a second |
|---|---|---|---|---|---|---|
| 53, 19 | 147, 125 | 38, 14 | 84, 68 | 106, 37 | **179**, 25 | **254**, 24 |

Two still miss 150 ms. Beside large DDL the commit phase has a p99 of 126 ms, and no other more than 46, which fits the one-step replay of a million replicas.
Beside bulk loads the shared disk writes 500 to 600 MB a second, and commit and publish have p99s of 84 and 79. The slowest load took 866 ms in the first
four seconds, and 156 in the other 36. The nodes may still have been dropping the previous scenario's replicas; no run separated the two.
