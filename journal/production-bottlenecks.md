# Where production traffic spends its time

**Problem.** After the write path, the parser and the cache's policies were rebuilt, [production traffic](production-traffic.md) on an idle 32-core machine
made all 100 MB/s visible, but with a load p99 of 14 to 19 s. The coordinators spent 60 µs on a row, as before the new parser. **G20 is not met.**
[A later profile at full scale](full-scale-writes.md) corrects the disk's rate, and tries the options at the end of this entry.

Unless stated, runs are `benchmark production --scale 0.5` on 16 cores: 50 MB/s, 300 queries a second, 6 nodes, 25 s of warm-up and 30 s measured.
Builds and tests ran on the machine's other 16 cores and on the same disk. Each row is one run, so a p99 that differs by under a third decides nothing.
No answer was wrong, and only the disturbed run in the table had refusals. **Half the scale is easier than half the work:** its tables have fewer buckets, so it publishes
2,600 rowsets a second against 12,800, and it has the whole disk.

## Changes and ablations

Latencies are p50 / p99 in ms. Rows with a star ran under async-profiler.

| Run | Loads | Panels | Cores: coordinators, nodes | Nodes' disk writes, MB/s |
|---|---|---|---|---|
| Before* | 683 / 3,850 | 22 / 520 | 6.4, 3.8 | 303 |
| Before, without queries | 911 / 2,914 | | 2.3, 2.5 | 284 |
| Before, with fixed heaps in all processes* | 1,093 / 3,746 | 12 / 249 | 6.0, 3.1 | 289 |
| **1. No false cluster backlog**\* | 155 / 2,493 | 14 / 330 | 6.1, 3.8 | 308 |
| **2. And preallocated coordinator heaps** | 111 / 1,574 | 8 / 205 | 5.0, 3.8 | 324 |
| 2, without the redo log of pre-commits (unsafe) | 101 / 985 | 10 / 271 | 5.1, 4.0 | 251 |
| 1, without two-phase loads; the host took 2.5 of the cores | 376 / 3,408 | 38 / 1,322 | 6.4, 4.4 | 215 |
| 1, with fixed heaps in all processes, and three compiler threads | 124 / 1,334 | 11 / 223 | 6.0, 3.5 | 318 |
| 1, with fixed heaps in all processes, without queries | 60 / 785 | | 2.5, 2.4 | 319 |
| 3. As 1, with fixed heaps in all processes, after 70 s of warm-up* | 71 / 843 | 7 / 95 | 4.4, 2.9 | 404 |
| **2, after 70 s of warm-up, another seed** | 70 / 1,161 | 8 / 146 | 4.6, 3.1 | 368 |
| The same, disturbed as described below | 193 / 5,991 | 10 / 396 | 5.2, 4.0 | 444 |
| 2, at scale 1 on these 16 cores, without queries | 547 / 4,501 | | 4.0, 7.3 | 628 |

In the disturbed run, one journal append took 8 s late in the warm-up, publishes stalled too, and 2,000 attempts were refused. The backlog was gone 7 s into the window. A stall of the shared disk
is the likely cause, but that was not shown. Upserts and the peak were not ablated; the profile and the timeline below show their parts.

### 1. Idle nodes were taken for saturated ones

With 10 of 16 cores idle, a large load waited 977 ms on average for `ClusterBacklog`. The [limiter](version-rate-limiter.md) called a merge overdue after ten unmerged versions.
But a node merges only rowsets of similar size until a replica has 32, and loads of 2 KB to 5 MB are not similar. So every node seemed saturated, its current merge rate
became its capacity, and the bucket, which drains at 90% of that, filled. The nodes merged about 300 rowsets a second and could merge 1,600.

A replica that got an item above 4 KiB within its last 64 versions is now overdue only from 64 rowsets. The 4 KiB follows from the node's rule: ten rowsets, each with 2 KiB
of overhead, form a tier if none has three times another's weight.

Real saturation by large loads is still found. In `--scenario single-table` at half the scale, whose nodes have the default compaction rate, loads took 284 / 477 ms with at most
196 rowsets, against 298 / 609 with 187 before. More of the delay now comes from the partition's own backlog. G4, with its small loads, had a p99 of 1,120 ms and level counts.
At scale 1, that scenario overloads these 16 cores either way: 537,000 rows/s were visible at 5,230 / 17,895 ms with the change and panels failed, against 420,000 at 745 / 15,324 without it
and a panel p99 of 3 s. The first run lacked CPU time and the second waited for the disk, so the pair decides nothing. **Repeat it on 32 cores.**

Rejected on paper: nodes merge the fullest replica first, so a merge of an emptier one proves spare capacity without any size. On 1,000 nodes a coordinator would
observe such a merge too rarely.

### 2. Heaps

The coordinators had 28,000 to 68,000 page faults a second while G1 resized their heaps. A heap that is allocated at the start, in huge pages, leaves 2,400. With `-Xms` and huge pages
but without `AlwaysPreTouch`, the faults moved into the collector's pauses, and it took 0.4 cores instead of under 0.1. The systemd unit and the benchmark now have all three.

The nodes of a local cluster start with 32 MiB, and have 90,000 faults a second. A fixed heap saved them 0.3 to 0.7 cores, and cut the `write` phase of the slowest loads from 430 to 170 ms.
**That was not adopted,** because the nodes are not the product.

### Two defects of the driver

- The cores that no thread pool explained were JIT compiler threads, which exit when idle. They counted as the cost of rows: the compilers took 2.6 of the coordinators' 6.3 cores, not 0.9.
  The benchmark now keeps those threads. Earlier values of `coordinator_micros_per_row` are too high, by a third in that run and a tenth in `single-table`.
- The phase `other` repeated the backlog phases.

## Where the time goes

Run 3, in ms:

| Large loads | prepare | parse | forward | queue | write | commit | publish | other | All |
|---|---|---|---|---|---|---|---|---|---|
| Median | 1 | 7 | 2 | 2 | 8 | 3 | 5 | 2 | 42 |
| Slowest 1%, mean | 43 | 59 | 64 | 86 | 88 | 22 | 70 | 47 | 479 |

| Two-phase loads | Pre-commit | The table's other writers | Second phase | All |
|---|---|---|---|---|
| Median | 195 | 21 | 50 | 266 |
| Slowest 1%, mean | 500 | 169 | 179 | 848 |

The median large load is four times its limit of [about 10 ms](production-traffic.md#where-the-time-goes-on-e6e3eecb). **The p99 is the one checkpoint in the peak,** which has 11% of all loads.
Outside the peak no load took over 390 ms. The six nodes used 0.48 to 0.50 cores each, so no machine is last: all phases wait together, for cores and the disk.

The 16 cores were 39% in user code, 10% in the kernel, 4% waiting for the disk and 47% idle. But without queries, in samples of 0.2 s, the peak's checkpoint kept 14 cores
busy and the disk at 965 to 1,070 MB/s for a second.

| Coordinators | Cores | Nodes (two of six sampled) | Cores |
|---|---|---|---|
| JIT compilers | 1.29 | Compaction | 1.2 |
| MySQL requests, with the advances that they run | 0.37 | Writes and fsync | 0.7 |
| Collector | 0.30 | JIT compilers | 0.3 |
| Advancing and compacting cache entries | 0.29 | The cache's reads of replaced rows | 0.18 |
| Raft and replay | 0.3 | All other scans, with builds | 0.15 |
| Parsing and converting | 0.24 | Reclaiming space | 0.1 |
| Deltas | 0.16 | | |
| Serializing frames; redo log; forwards | 0.08; 0.04; 0.03 | | |
| All, with sockets and scheduling | 4.1 | All | 2.9 |

## The limit

The disk takes about 1 GB/s. (That was its burst rate: [it sustains 450 MB/s](full-scale-writes.md).) Three replicas that are written once, at about the size of the text, allow 330 MB/s. The nodes write 4.3 bytes for each input byte without two-phase loads,
5.0 with them but without redo logs, and 6.3 to 8 as they are. That allows 125 to 160 MB/s, **which is below the 200 MB/s of G20's peak.**

At scale 1 the peak's checkpoint has 333 MB. Written at the checkpoint, that takes 1 s of this disk even without a redo log. A p99 of 500 ms needs most of it on disk earlier.

**Highest sustained rate on 16 cores:** about 50 MB/s, at the edge. After a long warm-up, run 3 was sustained. With the adopted options none was: the load p99 was 1,161 ms at 51 MB/s, and
1,072 at 65 MB/s with panels at 189. Lower rates were not run, and neither was scale 1 on 32 cores after these changes.

## What stands in the way

| Cause | Measured | What would remove it |
|---|---|---|
| Two-phase loads hold up to 1 MiB until their checkpoint, and then write it twice, the copy in Base64 | A third of the disk writes; the redo log alone is 22%, and about a third of the p99 | Shared two-phase loads, with a compressed redo log. If their rows reach the tablets only at the commit, the burst moves to the second phase and remains. |
| Small rowsets | 39 rows on average at scale 1, where the nodes take 7.3 cores for loads alone | Fewer versions when the nodes lack CPU time. `TransactionBacklog` ignores groups above 1 MiB, and overlapping groups add versions just then. Not tried. |
| JIT compilers | 2.6 cores after 25 s and 1.3 to 1.7 after 70 s; 30 methods a second on each coordinator, with no loop of recompilations | A longer warm-up, or profiles from an ahead-of-time cache. Three compiler threads instead of twelve did the same work. |

## Wrong guesses

- **The cache's reads of replaced rows** were the first suspect. At this scale they are 6% of the nodes' time, so a key index saves about 0.2 node cores and at most 0.16 on the coordinators.
  Their cost grows with the partitions, which are small here; it remains the limit of G21's upserts.
- **Re-encoding forwarded loads and unpooled frames** are together under 3% of the coordinators' time.
- **The parser's gain seemed lost.** Parsing is 3 µs of the 60; the rest was the compilers, the queries and the heap.
