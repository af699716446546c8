# Production traffic at full scale

**Problem.** [Production traffic](production-traffic.md) at scale 1 had a load p50 of 2.4 to 6 s, a p99 over 20 s and thousands of refusals, while
[half the scale](production-bottlenecks.md) had 70 / 1,161 ms. The suspects were small rowsets, overlapping groups and write amplification.

**Result.** The collapse is gone, but **G20's and G21's latencies are not met on one machine, because its disk sustains about 450 MB/s.** Earlier entries took it for 1,000 MB/s,
which is only its burst rate. The nodes write five bytes for each input byte, so 100 MB/s is above what the disk can take.

Times are p50 / p99 in ms. Each row is one run, and no answer was wrong.

## Ablations

8c185066 on a 32-core VM that ran nothing else: `benchmark production --scale 1 --seed 11`, 30 s of warm-up and 30 s measured.

| Two-phase loads | Data in | Node heaps | Other change | Loads | Panel p99 | Node cores | Rowsets a second | Disk, MB/s |
|---|---|---|---|---|---|---|---|---|
| Yes | Disk | From 32 MiB | | 2,151 / 13,279 | 2,046 | 15.7 | 10,000 | 490 |
| No | Disk | From 32 MiB | | 107 / 1,935 | 644 | 9.7 | 13,300 | 552 |
| No | Disk | From 32 MiB | No overlap, and 300 ms between versions | 247 / 1,570 | 277 | 8.9 | 9,700 | 510 |
| No | Disk | From 32 MiB | No queries | 70 / 528 | | 6.9 | 14,500 | 562 |
| No | Disk | **Fixed** | | 67 / 734 | 122 | 7.6 | 14,300 | 570 |
| No | **Memory** | From 32 MiB | | 44 / 616 | 356 | 9.7 | 14,500 | |
| Yes | Memory | Fixed | | 79 / 1,175 | 260 | 7.8 | 14,400 | |

The first row had 868 refusals, and the others none. It was also the VM's first run, with 29% of the time in the kernel against 10%, so it overstates the cost of two-phase loads.

Samples of 3 s show two separate limits:

| When | Idle cores | Disk: MB/s, busy, ms for a write | Loads of the fifth row |
|---|---|---|---|
| Before the peak | 10 to 16 | 340 to 580, 50%, under 1 | 35 to 80 / 124 to 659 |
| In the peak | 6 | 750, 68%, under 1 | 140 / 690 |
| After it | 17 to 19 | 570 to 750, 50%, under 1 | 44 / 227 |
| From about 50 s after the start | 21 | **465, 99%, 5** | 641 / 865, and rising |

The last line appeared in every run on the disk. The device passes about 1,000 MB/s until a few GB of credit are used, and then 430 to 490.
G21's appends show it alone: 246 to 307 / 355 to 812 while the disk took 550 to 1,000 MB/s, and then 4,746 / 5,192 at 460, with 25 idle cores.

## What the nodes write

Counted in a temporary build of the node, at 51 MB/s of mixed input without two-phase loads, on 6 nodes of a shared machine. Bytes for each input byte:

| | Three replicas | Merges | Reclaiming segments | Zeros that extend a segment | All | Inputs of a merge | Highest rowset count |
|---|---|---|---|---|---|---|---|
| Today | 2.0 | 2.0 | 0.5 | 0.4 | 4.9 | 12 | 49 |
| Compaction limits that rise 20 versions at a time | 2.0 | 1.7 | 0.4 | 0.4 | 4.5 | 21 | 74 |

So a row is merged about once, which P6 requires anyway. With 450 MB/s, the limit is 225 MB/s of input without any merge, and **about 90 MB/s with these nodes.**

## Changes

| Change | Gain by itself |
|---|---|
| The benchmark's nodes have fixed heaps. | 107 / 1,935 to 67 / 734, above. **This is no gain of the product:** it applies to every build, and figures from before it cannot be compared with later ones. |
| A forward stops counting towards its connection's 64 MiB once the owner has reserved load memory for it. It counted until the load was visible, so one throttled table blocked the forwards of all others. Loads above 64 KiB have their own connection and threads, and are serialized straight into the frame. | Under overload, the mean of the phase `forward` fell from 657 to 88 to 122, and that of the slowest 1% from 1,039 to 23 to 128. The `ingest` loop went from 0.17 to 0.03 cores at 80 MB/s, on different machines. |
| `GroupWindow` aims at 10 s instead of 4. Writes that other traffic had slowed narrowed it to 1 MiB, and a table's queue then took 9 s behind writes of 2 s. | With 4.5 s on every reply, all of 120 loads succeed (`LargeGroupTest`). Under overload: 1,443 refusals against 4,437, and a mean `queue` of 739 against 1,155. |
| `OverloadedPartitions` remembers a queue's refusal for 1 s, and refuses a load when its first block names the same partitions. | It saves the rest of the parsing and the forward. **No gain in throughput was shown.** |
| A worker encodes a stream's chunks, and a body whose length rules out a group streams at once. | See [one stream](#one-stream-and-the-other-ways-of-writing). |

"Under overload" is 132 MB/s on 6 cores of a shared machine, which hold the driver too, with the data in memory. Twelve such cores sustained 154 MB/s.

| Build | Visible MB/s | Refusals |
|---|---|---|
| Before | 72 | 1,823 |
| With the forwards and the early refusal | 59 | 4,437 |
| And the window of 12 s | 69 | 1,443 |
| With the forwards and the early refusal, and no overlapping groups | 68 | 2,943 |

So throughput stays within a tenth of the capacity, except in the second row, which is why the window changed. The rest went into parsing the backlog, on cores that the nodes lacked.

A refusal names no partition, so a later load is refused only if it has all partitions of the refused one. Refusing by table would let one stalled partition block the others.
Two-phase loads and long bodies of unknown length are never refused early.

All together, with [shared redo logs](shared-precommits.md) and the first changes to the cache and to placement; seed 12, on the disk, both builds with fixed node heaps:

| Build | MB/s visible of 105 | Loads | Refusals | Panels | The VM waited for its host |
|---|---|---|---|---|---|
| 8c185066 | 64 | 3,452 / infinite | 2,440 | 30 / 1,971 | 120 s |
| After | 105 | 542 / 2,894 | 0 | 14 / 733 | 12 s |
| After, with requests of 960 KiB | 105 | 331 / 2,578 | 0 | 10 / 854 | 1 s |

In the second run, the slowest 1% of the large loads spent 970 ms in `write` and 546 in `queue`, and those of the two-phase loads 2,380 in the second phase. The disk was 99% busy for half of the window.

## Rejected

| Option | Result |
|---|---|
| Fewer and larger rowsets when the nodes are busy | The third ablation: 27% fewer rowsets saved 8% of the nodes' CPU time and 8% of their writes, and more than doubled the p50. Most rowsets come from tables with under three loads a second, which no short delay can group. Without overlap alone, overload had 22% fewer rowsets and the same throughput. So `TransactionBacklog` still ignores large groups. |
| Raising the compaction limit in steps, for merges of more inputs | 8% fewer writes, the same CPU time, and half as many rowsets again for every scan. A model of the node's policy gave 13 to 23% fewer merged bytes over 15 minutes for uneven loads, and 38% more for steps of 32 large rowsets: a merge whose first blocks exceed 4 MiB takes two passes. |
| Holding the limit only while the nodes are slow | Not built. It can defer merges through a peak, but here the mean is above the disk's rate. |
| Requests of 960 KiB, which Netty pools and a node syncs in the background | 3.6 µs a row against 3.1, and 3.9 node cores against 3.3 |
| Sorted rows | [Measured earlier](write-window.md#what-a-row-costs-a-node). Sorting is 8% of a node's profile, and saves no write. |

Wrong guess: that small rowsets caused the collapse. The runs with the most rowsets were the fastest.

## One stream, and the other ways of writing

One coordinator and 6 nodes on 12 cores of a shared machine, a table of 18 columns and 16 buckets, and `curl`. A CSV body of 1,000,000 rows has 203 MB. Median and best of five loads, after three others:

| Build | MB/s |
|---|---|
| Before | 186; 200 |
| A worker encodes the chunks. That was a fifth of the CPU time of the thread that parses. | 196; 224 |
| And a body of over four times the group buffer streams at once. Its first 32 MiB were one chunk, for whose write the reading paused. | 221; 251 |
| The same in a later cluster, of three loads | 270; 306 |

On the idle VM, `--scenario one-stream` with only the first change took 227 and 170 MB/s, against 180 to 187 before. There each coordinator gets a load only every 45 s, so its code is still cold.
**G22's 300 MB/s is not met.** What remains on the load's thread is tokenizing, at 0.5 µs a row or 400 MB/s. The nodes' connections were no limit: the window was open in 13 of 16 traced loads.
Slow nodes and a nearly stopped node were not measured again. Tokenizing in parallel and inflating on another thread were not built. The second needs another way to tell a stalled sender, because that listener must run on the load's thread.

Median ms on the later cluster, and the coordinator's CPU time without its compilers. The nodes were still merging earlier loads, so the times of 100 rows vary by a factor of three.

| Way | 100 rows | 1,000,000 rows | µs a row |
|---|---|---|---|
| CSV | 46 | 752 | 2.0 |
| JSON lines; a JSON array (343 MB) | 24; 14 | 1,088; 944 | 2.6; 2.4 |
| CSV with gzip | 15 | 1,512 | 2.5 |
| CSV with bzip2 | 14 | 5,434 for a tenth | 31, which is also the time of `bzip2 -d` |
| CSV with an expression and a filter | 30 | 2,947 | 2.3 |
| A partial update of two columns | 14 | 616 | 0.5 |
| `INSERT ... SELECT` | 72 | 5,813; on another cluster 1,009 to 5,124, rising with the nodes' merges | 1.8 |
| `UPDATE` of one column | 51 | 538 | 0.3 |
| `DELETE` by value from a UNIQUE table, on a busier machine | 277 | 774 | 2.1 |
| `INSERT ... VALUES` | 42 | 149 for 5,000 rows, and 344 for 20,000 | **20 to 26** |

`INSERT ... VALUES` is the worst gap, at ten times the cost of CSV, and its limit of 1,048,576 tokens ends at 27,000 such rows. ANTLR's lexer and parser are half of its profile. Fewer clock reads and string copies
took it from 22 to 20 µs, which is within the noise. **The gap remains:** closing it needs a second grammar for rows of literals.

## CPU time for a row

Event CSV in loads of 20,000 rows, at 400,000 rows a second on three coordinators of the idle VM, takes **3.1 µs** against G22's 2. The other three figures of G22 were not measured again.

| Request threads and workers | Writing to the nodes | HTTP | Forwards and the `ingest` loop | Raft, the master, metrics and the rest |
|---|---|---|---|---|
| 1.5 | 0.35 | 0.25 | 0.3 | 0.7 |

The last column hardly grows with the rows. One coordinator, which forwards nothing, needs 2.0 µs in all. No method has 4% of the profile.

## Small loads

**They were slower than on 0.3.0 in both pairs.** `--profile local --nodes 6`, 4,000 loads a minute and 100 queries a second, 30 s of warm-up and 45 s measured.
The two builds ran side by side on 6 cores each, which they swapped for the second pair, on a machine at a load average of up to 64.

| Pair | 0.3.0 | This release |
|---|---|---|
| 1, with `node_compaction_rate=1600` | 53 / 206 | 75 / 420 |
| 2 | 75 / 498 | 96 / 570 |
| With the default rate, at which `ClusterBacklog` sets the latency | 1,060 / 2,184; 1,116 / 2,101 | 1,196 / 2,230; 1,222 / 2,162 |

Every phase was slower, the read barrier too, and no limiter delayed a load in the first two pairs. That suggests more CPU time on too few cores, and no wait in the write path.
The cores of each build were not recorded. [On an idle machine](comparison-0.3.0.md#small-loads-on-the-later-build), the p50 was 12% higher, the p99 no higher, and the coordinators used 17% more CPU time.
