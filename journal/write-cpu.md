# The coordinator's CPU time for each loaded byte

**Problem.** The target allows 96 coordinator cores for 1 GB/s and all queries, and G22 allows 2, 2.5, 16 and 22 µs for an event in CSV and JSON and a shipment in CSV and JSON.

**Result.** A row takes 6 to 12% less CPU time in the alternating runs below. **G22 and G20's p99 are not met.**

## Where the time went

async-profiler on 205645f4, with `benchmark production --scale 0.5` on 12 cores of a shared machine and the data on a tmpfs. In 20 s with the peak and about 1 GB of input, the three coordinators took 69 core-seconds, and their JIT compilers 42 more.

| Part | Core-seconds before | After |
|---|---|---|
| HTTP, and inflating | 2.9 | 2.8 |
| Tokenizing, and validating UTF-8 | 3.1 | 2.6 |
| Converting and routing | 3.1 | 2.2 |
| Encoding for tablets, forwards and logs | 1.7 | 1.3 |
| Zstandard, and decoding forwards and logs | 2.1 | 1.9 |
| Serializing, assembling and parsing all RPC frames | 4.0 | 2.1 |
| System calls and replies of the nodes' connections | 2.3 | 2.1 |
| The `ingest` loop, and each load's set-up | 3.9 | 3.7 |
| **The write path** | **23.1** | **18.6** |
| Raft and the master, which did not change | 10.8 | 10.1 |
| The collector | 3.3 | 2.6 |
| Queries, the cache and the rest | 31.7 | 26.2 |

Each column is one run. The later build also has changes to queries and the cache, and the row of Raft shows that about 7% is noise.
The profile is flat: the write path is a third of it, or 19 cores at 1 GB/s.

## Changes

One process, the best thread CPU time of repeated passes in µs a row, on a shared machine. An event has 18 columns and 48 buckets, and a shipment 150 columns, quotes, non-ASCII text and 96 tablets. Repeats differed by up to 10%.

| Change | Step | Event | Shipment |
|---|---|---|---|
| `BucketEncoder` writes the wire format, and an item carries it as bytes (`EncodedBatch`). Before, each replica's request visited up to seven objects for each column, which were no longer cached. | Encoding for the tablets, and three requests | 0.16 to 0.16 | 4.2 to 2.0 |
| Only runs of non-ASCII bytes are validated. | Tokenizing CSV; JSON | Unchanged | 2.9 to 2.8; 6.9 to 6.3 |
| A single batch is filled in order, with one copy for adjacent strings. | Encoding a forward or a log's part | 0.10 to 0.07 | 1.7 to 1.4 |
| A number of up to eight bytes is one word, a date reuses the previous month, and a string is copied as at least 32 bytes. | Conversion | 0.32 to 0.24 | 3.0 to 2.0 |
| Large frames are sent from pooled buffers of 256 KiB, and received without growing one. | Transport | Only in the profile | |
| The blocks of a JSON body share a [read barrier](live-changes-test.md) if they had arrived at its start. With one for each block, Raft's threads took 0.19 cores at 18 loads a second, against 0.09 for CSV. | | Not measured | |

Wrong guesses:

- That serializing once [loses](write-window.md#serializing-for-three-replicas). That test had its rows in the processor's cache.
- That a call of `LittleEndian.write` with a constant width is a store. All its callers share one profile, so when the conversion stopped writing words, C2 no longer inlined that width, and encoding went from 0.13 to 0.20 µs. `Words` now has its own handles.

## Alternating runs

An idle 32-core VM, two clusters at a time on 16 cores each, with 3 coordinators, 6 nodes and the data on a tmpfs: `--scenario single-table --queries-per-second 0`, 18 loads a second, 30 s of warm-up and 15 s measured.
The later build has all changes but the shared barrier. No request failed, and the audits passed.

| µs a row, in three runs | 205645f4 | After | G22 |
|---|---|---|---|
| Event CSV | 3.66, 3.56, 3.60 | 3.24, 3.36, 3.15 | 2 |
| Event JSON | 4.75, 4.86, 4.58 | 4.48, 4.56, 4.44 | 2.5 |
| Shipment CSV | 36.0, 37.5, 35.8 | 31.6, 32.3, 29.8 | 16 |
| Shipment JSON | 45.6, 47.4, 43.5 | 42.1, 42.8, 40.9 | 22 |

An [earlier run](full-scale-writes.md#cpu-time-for-a-row) had 3.1 µs for the first figure, with a longer window, more rows a second and larger heaps.

**What stands in the way.** Of the 3.2 µs, request threads and workers take 1.3, writing to the nodes 0.4, HTTP 0.2 and forwards 0.2. The other 1.1 µs, or 0.4 cores, are Raft, the master, the `ingest` loop, metrics, timers and the collector, which follow time and loads more than rows.
For a shipment they are 11 µs. The request threads take twice the time of the same code in one process, probably from cold caches and because the compilers, at 0.7 cores, have not finished.

## One stream

`--scenario one-stream --coordinators 1 --nodes 6` on 12 cores of a shared machine, in memory; the median of three loads of 495 MB, after a warm-up. It took 256 MB/s before and 239 after, so **nothing changed, and 300 MB/s is not shown.**
Both builds spent 1.6 s in the coordinator's phases, which is 310 MB/s, and 0.4 s outside them. That is probably the driver, which copies the whole body into one direct buffer before it sends a byte.
With three coordinators, each gets so few loads that its code stays cold. Slow nodes were not measured again.

## The tail of loads

The two profiled runs, at 50 MB/s and 100 in the peak. Times are in ms.

| Build | All loads, p50 / p99 | Two-phase loads | Their slowest 1%: pre-commit, other writers, second phase | p99 in the peak's 5 s; in the others | Threads that waited for a core |
|---|---|---|---|---|---|
| Before | 139 / 1,729 | 586 / 1,738 | 466, 73, 1,254 | 1,801; 543 to 778 | 14 |
| After | 66 / 1,362 | 405 / 1,369 | 246, 85, 1,080 | 1,375; 405 to 583 | 8 |

**The p99 is the second phase of the peak's checkpoint,** in which a third of five seconds' rows go to their tablets at once. The slowest large loads wait mostly in `queue` and `write`, and at most 7 ms for a version.
That agrees with [the earlier timelines](checkpoints.md), in which the nodes and the compilers took two thirds of the burst's CPU time. So a cheaper write path cannot reach 500 ms;
the rows would have to be [staged before the checkpoint](shared-precommits.md#what-stands-in-the-way-of-g20). Scale 1 was not run again.

On many machines two queues made the tail:

- **Forwards.** The slowest loads [waited 5 s](many-machines.md#third-run-with-owners-of-cached-queries) for the hottest table's owner. A connection held 64 MiB unsent and 64 MiB unaccepted, which is 5 s at 25 MB/s.
  Forwards now get a quarter of each, beyond which the sender commits the load itself, in a version of its own. The gain follows from those sizes, and **was not measured.**
- **Retries.** At 500 MB/s on 1,008 nodes, the slowest 1% of the hottest table's loads spent 19.6 s in `queue`. [A repeated group was split](bugs/split-retries.md), which may explain that.

## Not built

| Option | Why |
|---|---|
| No forward for a large load into a table with few loads, where it saves no version | By the profile, 2% of all CPU time. Most of that is on UNIQUE tables, whose owner would depend on pushes, and one that is 0.5 s late empties its [key index](key-index.md). |
| Decoding a forward in place, without validation | About 0.1 µs for an event, at the price of a second decoder |
| One array for each column, with a slice for each tablet | A slow node's items would keep all tablets' rows reachable. |
