# Metadata at a million tablets and 50 million labels

## Problem

G9 allows 500 MB of heap per million tablets, and requires that heap and failover time do not depend on the number of
labels. G6 allows 10 ms of CPU per 10,000 reported replicas, decoding included. A cluster that is large enough to show
these costs does not fit one small machine, so three benchmarks drive the real state machine without Raft and nodes.

Except in the last section, all figures come from an 8-core VM at a load average of 50 to 90. Times are the measured thread's CPU time, without the
collector's. Elapsed times were up to 12 times longer. Shared caches inflate CPU time too; there is no run on an idle machine.

```sh
bin/yardmaster --help && bin/mvn -pl :master -am test-compile
run() { java -XX:+UseCompactObjectHeaders -Xmx1g -cp 'coordinator/master/target/test-classes:distribution/target/lib/*' "$@"; }
run io.yardmaster.master.scale.ImageBenchmark scratch/image TARGET false
run io.yardmaster.master.scale.LabelIndexBenchmark scratch/labels 50000000   # writes 2.9 GB in 3.5 minutes of CPU
run io.yardmaster.master.scale.LabelIndexBenchmark scratch/labels            # measures
```

## The image

The tables have the benchmark's partitions and buckets, three replicas, and no columns.

| Tablets | Partitions | Heap after replay, after loading | Image file | Write, 3 runs | Load, 3 runs |
|---|---|---|---|---|---|
| 180,000 | 14,400 | 21 MB, 23 MB | 4.5 MB | 453, 131, 162 ms | 329, 231, 185 ms |
| 1,000,000 | 80,000 | 116 MB, 127 MB | 28 MB | 1,421, 608, 461 ms | 1,045, 439, 514 ms |

That is a quarter of the goal. The layouts account for 72 MB, and the partitions for the rest.

## Reports

This design and its `ReportBenchmark` were [replaced](master-background-work.md#reports) at 3 million tablets.

Milliseconds of CPU per 10,000 replicas, in four rounds of 300 reports. *Grouped* is the default placement, in which four
buckets share their nodes. *Random* places each tablet alone, as an adopted cluster may have.

| Option | 180,000, grouped | 180,000, random | 1,000,000, grouped | 1,000,000, random |
|---|---|---|---|---|
| Scan the image for each report | not run | 37, 45, 27, 25 | not run | 84, 78, 87, 85 |
| Keep each node's partition ids, and scan those layouts | 13, 9, 11, 11 | 24, 20, 20, 21 | 17, 13, 12, 13 | 37, 31, 31, 30 |
| **Look up each reported replica, and count** | 11, 7, 7, 8 | 15, 13, 11, 14 | 11, 9, 9, 8 | 21, 16, 18, 20 |

The first design missed the goal, and was quadratic: each of 1,000 reports read all 3 million replicas, which is 25 s of
CPU for one report from every node.

The guess behind the second was that finding a node's partitions is the cost. A profile of it put 60% of the samples in
the scans of those partitions' layouts, and 5% in decoding. It also needs up to 8 bytes per replica.

`ReportComparator` is the third. The only question that a report cannot answer by look-ups is which replicas are *missing*,
and an upper bound on each node's replica count answers it: if that many have matched, none is. The bound rises only when
ids were allocated, so loads never touch it. It meets the goal with the default placement once warm, and misses it by up to
a factor of two with random placement, where nearly every replica is in another partition. A node that lacks a replica, or
shares a partition with a repair, still costs one scan of the image, off the event loop.

## Labels

Labels are UUIDs. The index was filled in key order and holds no transaction records, so it has fewer overlapping files,
and is smaller, than one that grew under load. Each load replays a `Commit` with a random label and a `Visible`; the figures
are the range of the warm rounds of 20,000 loads, and include building the entries.

| Stored labels | RocksDB options | Restore | Native memory added by it | Heap | Replay per load |
|---|---|---|---|---|---|
| 0 | partitioned | 16, 18 ms | 15, 11 MB | 31 MB | 32 to 44 µs |
| 50 million | defaults | 38 ms | 119 MB | 31 MB | 44 to 55 µs |
| 50 million | **partitioned** | 25, 21 ms | 10, 14 MB | 31 MB | 35 to 59 µs |

The heap never depended on the labels, but native memory did. By default RocksDB keeps the Bloom filter and the index of
every file in memory, and every file open: 2.2 bytes per label, or 4.5 GB more each year at the customer's rate. Partitioned
filters and indexes in a cache of 128 MiB bound that, and their cost is within the noise here. Beyond about 100 million
labels the filters outgrow the cache, and a look-up reads a filter block per level from the page cache or the disk. That
is not measured.

## Restart and failover

A failover restores nothing, since followers have applied the journal. A restart did depend on the labels, because the
journal verified the checksum of every snapshot file before it loaded one.

| Option | Verdict |
|---|---|
| Rely on RocksDB's block checksums alone | Damage in old labels would stay unnoticed until a compaction, and then fail every start. Not built. |
| Skip the checksums if the watermark is of this boot | Still slow after a reboot, when the files are not even cached. Not built. |
| Verify in parallel | Divides the time by the cores or by the disk's queue depth, and still grows. Not built. |
| **Verify the table files after the start** | Chosen, for an index above 64 MiB. |

That is safe because a read of a damaged block fails instead of answering. `RocksDbStoreDamageTest` checks the assumption: of
1,000 flipped bits across a table file, none caused a wrong or missing value. Damage that the background pass finds stops the
process. Any fatal error leaves a marker that makes the next start verify everything first, since replay could otherwise meet
the damage before the checksum at every start. The cost is one more restart when a large index is damaged.

`StoredLabelsBenchmark` kills the master of three real coordinators, and times the next load on a survivor, and then on the
restarted process. Five rounds each, on an idle 8-core VM, with the files in the page cache:

```sh
bin/mvn -pl benchmark -am test-compile
java -Dyardmaster.lib=distribution/target/lib -cp 'benchmark/target/test-classes:distribution/target/lib/*' \
  io.yardmaster.benchmark.fault.StoredLabelsBenchmark 50000000
```

| Stored labels | Failover, ms | Restart, s | Heap, MB | Resident memory, MB |
|---|---|---|---|---|
| Under 1,000 | 248 to 447, median 297 | 2.9 to 3.6, median 3.48 | 31 to 33 | 335 to 352 |
| 50 million, verified before the start | 256 to 326, median 297 | 3.9 to 4.4, median 4.27 | 27 to 34 | 421 to 456 |
| 50 million, **verified after it** | 240 to 311, median 296 | 3.4 to 3.9, median 3.54 | 25 to 32 | 373 to 420 |

The gain here is 0.7 s. We had expected 4 s, from `cksum` on an overloaded machine. After a reboot the gain is the time to
read 2.8 GB from the disk, which we did not measure.

Reading this code also turned up an endless loop. A leader replaced a damaged snapshot with a new one, which linked the same
damaged table file. It now stops if the replacement is damaged too.
