# A version counter for each tablet

## Problem

Tablets that share a `partition_id` share a version counter, and each needs a rowset for every version (W2, P2). A load of 20
rows into 48 buckets therefore wrote 144 rowsets, two thirds of them empty. Nodes compact a fixed number of rowsets a second
(P6), so the empty ones lower the sustained rate.

No rule ties a node's `partition_id` to a SQL partition. A partition now has one counter for all tablets, or one for each. It
keeps one logical version per transaction for order, visibility, read checks and cache keys.

## Design

| Question | Choice | Alternative, not built |
|---|---|---|
| One path or two | A write lists its buckets, and an empty list means all. The shared layout is one counter that every write covers. | An empty list for no bucket. A writer that omitted the field would then lose its rows; now its commit needs a majority of every tablet. |
| A tablet's `partition_id` | Its `tablet_id`. Those follow the partition's id, so a floor search resolves a report, and recovery recognizes the layout on the nodes. | A further range of ids, which the nodes' listings would not explain |
| Counters in the image | A `long[]` that each commit copies. An idle partition shares it between the committed and visible state. | A persistent tree. At 1,024 buckets the copy costs less than the majority checks that the commit no longer makes. |
| Visibility | In logical order, also for disjoint tablets | Independent tablets. One number would no longer identify a partition's contents. |
| Publish orders | Each node gets only its own counters. | One order for all nodes, whose total size is nodes times buckets |
| Finished transactions | They keep their tablet versions, so a missed publish can be repeated. | Dropping them saves the bytes below, but makes each missed publish a clone. |

Recovery treats each counter as it treated a partition. A transaction that any tablet has published is completed in every tablet
that has it staged. A merged transaction was visible, so only a minority can still have it staged. The nodes do not know the logical
version; it advances by the most that any counter did.

Recovery has lost one check. If the journal and every copy of one tablet's part of a half-published load are lost together,
nothing shows that the load wrote to that tablet. A shared counter revealed that within a partition, though not across partitions.

## Loads

32-core VM, e8f391c, seed 1, one run of 30 s for each layout, side by side on 16 cores each: a quarter of `customer` (75 nodes,
45,000 tablets) at 15,000 **unshrunk** loads a minute. `benchmark/summarize-runs load-costs` prints these figures.

| Layout | Load p50 / p99, ms | Query p50 / p99, ms | Rowsets per load | Write calls, and as many publishes | Node fsyncs | Node cores |
|---|---|---|---|---|---|---|
| Shared | 442 / 842 | 9 / 94 | 20.7 | 2.2 | 4.8 | 2.6 |
| Per tablet | 287 / 739 | 13 / 101 | 22.1 | 3.1 | 6.5 | 3.5 |

Both were sustained, with no violation. The guess that rowsets and calls per load would fall was wrong here. At this rate the limiter
spends the nodes' whole compaction rate in either layout, so cheaper transactions become more and smaller ones. The median falls by
35%, and calls, fsyncs and node CPU rise by 35 to 40%. Processes left by the failed runs below may have shared the machine.

**The rest of the comparison failed, and is still open.**

- `customer` at 4,000, 20,000 and 120,000 a minute ran into its timeout of 235 s in both layouts, because the check after the first
  rate took about two minutes. Only the shared layout finished that rate: 26 / 110 ms, and per load 102.6 rowsets, 13.2 writes, as many
  publishes and 34.7 fsyncs. That run had four violations, the first a final read of a table that failed. Its cause was not found.
- Drawn shapes 1 to 8 ran eight clusters at once on 4 cores each. None of the 16 finished in 115 s.
- One 10 s pair on an overloaded 8-core VM (6 nodes, 1,500 loads a minute, no warm-up) sustained the rate in neither layout, and shows
  little: load p50 2,880 ms with 21.0 rowsets per load when shared, and 898 ms with 34.7 per tablet.
- Repair and export were tested, but not timed.

## Metadata

`ImageBenchmark`, `ReportBenchmark` and `CommitBenchmark`, on a busy 8-core VM, one process each. Times are thread CPU time.

| | Shared | Per tablet |
|---|---|---|
| Heap of 180,000 and 1,000,000 tablets | 23.3, 136.0 MB | 24.6, 143.2 MB |
| Their image file, with all versions at 1 | 4.5, 28.0 MB | 4.7, 29.2 MB |
| Comparing 10,000 reported replicas, four rounds | 7.3 to 9.2 ms | 5.6 to 7.9 ms |
| Encoding and replaying a load of 60 rows into 4, 48 and 1,024 buckets | 29, 18, 114 µs | 24, 27, 41 µs |
| That transaction's record, before compression | 54 bytes | 72, 174, 270 bytes |

Reports do the same work in both layouts, so that difference is noise. The last row is the real cost: records are kept as long as
labels, which is forever by default.

## Tests

The layout became the default after 3,000 simulator seeds without a violation, and after the short fault scenarios with a new one
for sparse loads. Those seeds had 100,970 writes to some of a partition's counters, but only 3,321 transactions over both layouts.
The workload now draws each partition's buckets, and has 1,690 such transactions in 100 seeds.

| Injected defect | Seeds of 30 that fail |
|---|---|
| Scans use the first bucket's version | 15 |
| The compaction limit is the logical version | 14 |
| A publish is confirmed by the first written bucket's version | 12 |
| A commit lists only its first bucket | 10 |
| Reports are compared with the partition's lowest tablet version | **0** |

Other paths to repair probably hide the last one, so `ReportComparatorTest` covers it.

## Both layouts against the release

0625624 on `local`, on an otherwise almost idle 8-core VM: seed 7107, 30 s of warm-up, three alternating runs of 15 s, no violation. Load p50 / p99 in ms.

| Loads a minute | Release | Shared | Per tablet |
|---|---|---|---|
| 1,000 | 19 / 45, 15 / 38, 15 / 46 | 19 / 53, 15 / 40, 17 / 35 | 15 / 50, 16 / 39, 17 / 39 |
| 4,000 | 23 / 68, 16 / 77, 17 / 57 | 18 / 55, 16 / 39, 20 / 74 | 17 / 42, 18 / 68, 18 / 50 |

The ranges overlap. With at most 16 buckets, tablet counters save only a sixth of the rowsets. This comparison has not run on `customer` or on drawn shapes.
