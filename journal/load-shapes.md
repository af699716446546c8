# Load shapes that the benchmark lacked

**Problem.** The load path was tuned on one workload. Loads that cannot share a version bypassed the
[version budget](version-budget.md), and no run had ever reached admission.

Two machines gave the figures, and neither was quiet. *Customer size* is `--profile customer --seed
41 --seconds 15 --warm-up-seconds 24 --rows-per-tablet 10` on a 32-core VM, **one run each**, without
a violation; docs/benchmark.md has each shape's options. *Small cluster* is one coordinator and three
nodes on an 8-core VM with 30 to 80 runnable threads, where only CPU times and large factors count.

## Round 1: the survey

The roofline of four idle fsyncs and round trips was 2.0 to 2.6 ms. Commit 3d95beb; the rows marked
\* also had the gate below.

| Shape | Load p50, p99 ms | Query p99 ms | Limit |
|---|---|---|---|
| Loads of 40 MB | **failed** | | Rebalancing aborted one |
| 3 tables of 128 buckets, two-phase | 696, 1,270 | 8,164 | 425 rowsets within the run |
| 3 tables of 128 buckets | 337, 1,275 | 632 | Compaction, and 22 cores on the nodes |
| 300 extra columns, 36,000 tablets \* | 92, 582 | 77 | 13.5 cores on the nodes, 5.3 on the coordinators |
| Default, first after the warm-up | 27, 172 | 36 | |
| Two-phase | 30, 84 | 24 | |
| TLS and grants, a connection for each load, 36,000 tablets | 36, 81 | 22 | The handshake costs 11 ms |
| 3,000 tables \* | 24, 78 | 38 | |
| A connection for each load | 21, 63 | 20 | |
| INSERT | 22, 59 | 21 | |
| TLS and grants, 36,000 tablets | 25, 57 | 25 | |
| DDL, itself 18 and 70 ms | 19, 54 | 23 | |
| 1 bucket \* | 21, 43 | 19 | |

Wrong guess: INSERT, password checks and 3,000 tables were expected to hurt. None does.

### Rebalancing aborted streaming loads

A new replica lacks the rows that an open transaction has written. The writer waited for two of the
*first* three replicas, so one move could cost the commit its majority, and two always do. A buffered
load is written again; a streamed one cannot be, so a Flink checkpoint would fail.

| Option | Verdict |
|---|---|
| A cooldown between two moves of a tablet | Slows all rebalancing, and no length covers a three-day load |
| No move while a transaction is open | Flink always has one open |
| **Count the current replicas, and pin a partition at the master after its first move** | Chosen (340dc12) |

Repair and decommissioning ignore pins. The first version swapped the layout in mid-chunk without
checking the majorities again, and simulator seed 102927 found a load that waited for ever.

### Loads with a version of their own

Reusing the groups' pacer was rejected on paper. It imposes 4 s at 180 rowsets, and pre-committed
rowsets cannot be compacted, so a checkpoint of 200 writers would never finish. Waiting also saves
these loads no version. `VersionGate` (188e97f) therefore lets a burst use the headroom below the
rowset limit, and refuses on arrival what would wait too long. In `VersionGateTest`, with 50 loads a
second into one partition:

| Replica merges a second | Kind | Commits a second | Highest count, of 1,000 |
|---|---|---|---|
| 16 | large | 15.2 | 169 (expected below 150; start times are reserved up to 5 s ahead) |
| 16 | two-phase | 16.0 | 693 |
| 2 | large | 2.0 | 810 |
| 2 | two-phase | 2.0 | 837 |

At customer size with one table, 67 two-phase loads a second held the count at 716, with 13,954
refusals, and some loads were still refused 30 s after the run. Grouped, the same traffic has 85 and
154 ms. The groups' pacer now discounts rowsets that groups cannot have caused (680296a): in the
model, micro-batches after a checkpoint of 300 writers take under 1 s. Lasting two-phase
overload needed [a second rule](version-budget.md#versions-that-groups-did-not-cause).

## Admission

Small cluster, 256 MB heap, closed-loop senders for 10 to 12 s, with a probe into another table from
the same user and from another. Successful loads; the two later runs are 1dad080 and c76aa0e.

| Senders | Before | After |
|---|---|---|
| 300 slow, bzip2 | **OutOfMemoryError** | 12, 16 |
| 50 that send one column of 901 | **OutOfMemoryError** | 7, 8 |
| 200 of 5 MB | 6; refusal p50 1,221 ms | 57, 34; 57 and 356 ms |
| 900 of 200 KB | 228; refusal p50 2,261 ms | 955, 452; 69 and 307 ms |
| 50 with rows of 3 MB | 16 | 50, 42 |
| 30 slow, of 2 MB | 15 | 36, 42 |
| 900 slow, of 300 KB | 116 | 36, 98 |

Neither probe was ever refused for memory. The faults:

- The reservation followed the body's size. A bzip2 decoder holds 4.5 MB before its first byte, and
  2,048 ids become 15 MB of rows. Decoders and tablets now count, and wide tables get short batches.
- It grew with each read, so most large loads were parsed in part and then refused. They now reserve
  first (b10ccb7). That made slow senders three times worse, so a sender that stalls for 200 ms
  returns the unused part (c76aa0e).
- After a burst, idle pooled connections could hold every slot for ten minutes. The last tenth of the
  slots now close after each reply. Closing *any* connection while the server is crowded was tried
  first, and cost the probes theirs.

Under pressure chunks stay at 512 KiB, which is 1.5 rows per tablet with 901 columns and 48 buckets.
The loads of the second row took 29 and 58 s. That remains.

## Parsing

Small cluster, under JFR: the coordinator's CPU ms without compiler threads, for 50,000 rows (4 MB as
CSV) and for 500,000. One run each.

| Input | Before | After (c76aa0e) |
|---|---|---|
| CSV | 210, 3,230 | 150, 2,020 |
| CSV, every field quoted | 350, 3,420 | 380, 3,120 |
| JSON | 340, 3,350 | 280, 2,910 |
| JSON by line | 460, 3,700 | 250, 2,990 |
| gzip | 330, 2,580 | 350, 1,990 |
| bzip2 | 1,120, 10,850 | 990, 9,350 |
| Two expressions and `where` | 260, 2,910 | 290, 2,470 |
| Pre-commit | 310, 3,050 | 160, 1,980 |
| 180 partitions of 16 buckets, in random order | 670, 6,250 | 310, 1,980 |
| 901 columns, 500 and 5,000 rows | 420, 3,050 | 140, 1,670 |

Time is linear within the noise, and the commit of a pre-committed load does not depend on its size
(24 to 52 ms). Parsing from bytes (1dad080) gave the gain on CSV. Three times was expected; it was
1.6, and the profile is now flat. The backfill gained from larger chunks and from remembering each
key's partition, which were not measured apart. For 901 columns, parsing alone gave 2,570 ms and
larger chunks the rest. 2.03 GB went through a 512 MB heap in 47 s.

241 generated variants of CSV, TSV and JSON samples gave no new silent misreading. The known one
remains: a space after the separator stays in text. A trailing separator now gets its own hint.

## Round 2

Customer size. The second commit encodes large groups off the event loop, groups loads up to 1 MiB,
and queues backfills apart. The VM waited three times as long for its host's CPUs during the first
commit's runs, and steady state differs as much as anything else, so **no gain is proven**.

| Load p50, p99 ms | 739559f | c76aa0e |
|---|---|---|
| Default, first after the warm-up | 156, 785 | 34, 186 |
| 8,000 loads at once, none refused | 5,622, 7,077 | 3,084, 5,212 |
| 300 extra columns | 718, 1,844 | 132, 439 |
| Beside loads of 40 MB, which took 1.06 s each | 42, 134 | 47, 140 |
| Beside four backfills, which took up to 155 ms | 39, 112 | 26, 83 |
| Slow senders | 22, 59 | 22, 50 |

Three tables of 128 buckets had 397 and 2,902 ms on 739559f, and then 188 and 2,021 ms with a sixth of
the queries, while the highest count rose to 319. A partition has eight replicas on each of 48 nodes,
which merge eight of its versions a second. The runs were too short for rebalancing to spread it.

## Round 3

**The burst.** Its CPU profile on a small cluster is flat, but JFR showed the release of a reservation
blocked nine times, for up to 519 ms, on the admission lock. The likely cause is a queue of virtual
threads on that monitor, each waiting for a carrier. Admission and the forward watchdog now take no
lock (c286970). [Round 4](#round-4-each-change-by-itself) found no gain.

**Pausing a large load** for three times each chunk's write time, while small loads run, is in f0dad31
and was removed in 791c803. Small cluster, three alternating runs, p50 in ms:

| | Small loads alone | Beside loads of 40 MB | Those loads |
|---|---|---|---|
| **Full speed** | 50, 42, 39 | 143, 110, 123 | 1,527, 1,064, 1,004 |
| With pauses | 39, 51, 91 | 107, 103, 107 | 3,608, 3,741, 3,195 |

A large load still about doubles the median of small ones when all share one machine's cores and disk.

## Round 4: each change by itself

`--profile customer --tablets 36000` on 32-core VMs, at 46b38c8 with a temporary patch that disables one change in a running
cluster. Windows of 3 to 6 s alternated, without a violation. Semicolons separate clusters. The VM of the figures in
brackets waited for its host for over a quarter of its CPU time.

| Change and traffic | | Load p50, ms | Load p99, ms |
|---|---|---|---|
| Encoding off the event loop; 300 extra columns | On | 43, 80, 72; 60, 69, 78; 53, 85, 61 | 143, 314, 297; 204, 407, 534; 137, 354, 384 |
| | Off | 106, 87, 109; 68, 65, 160; 76, 61, 93 | 324, 349, 880; 209, 168, 757; 280, 340, 374 |
| Admission and watchdog without locks; 8,000 loads at once | On | 749, 930, 1,217; 1,876, 2,344, 1,075; [1,508] | 1,076, 1,312, 1,898; 2,902, 4,762, 1,466; [2,350] |
| | Off | 1,333, 963, 929; 1,517, 537, 850 | 1,809, 1,414, 1,543; 2,340, 1,525, 1,167 |
| The backfill queue; a backfill of the hottest table every 2 s, unlimited compaction | On | 28, 119, 23; [30, 474, 947] | 111, 822, 66; [171, 1,412, 2,115] |
| | Off | 42, 21, 21; [25, 24, 263] | 211, 49, 58; [87, 104, 642] |

- **Encoding** off the loop lowered the p50 in seven of nine adjacent pairs, from a median of 87 ms to 69. The p99, 340 against 314,
  is not resolved. The coordinators used 2.2 to 3.2 cores either way.
- **The locks** cost nothing that we could measure; the switch put monitors around the present code. The 519 ms of round 3 came from
  a VM with several runnable threads for each core. The version without locks is no longer, so reverting it would remove no code.
- **The backfill queue** (161f42e) showed no gain, and 401090c removed it. These backfills have 20 rows a partition, and one above
  1 MiB joins no group anyway. With default compaction, the p99 of four windows in the order off, on, on, off was 144, 332, 560 and
  1,184 ms. It follows the time and not the switch, probably because the backfills' rowsets raised the whole cluster's interval.

## Reading the connectors

Read: the Flink connector's `DorisStreamLoad` and `DorisCommitter`, Spark's
`AbstractStreamLoadProcessor` and `DorisFrontendClient`, and Kafka's `StreamLoadWriter`,
`DorisStreamLoad` and `DorisCommitter`.

| Wrong assumption | Consequence | Now |
|---|---|---|
| An HTTP 503 makes a connector retry | Kafka's ignores every status but 200 and goes on, so an unknown outcome lost rows | It gets status 200, a departure from rule S5, and fails on the reply's `Status` |
| A PUT always has a body | Without a length or chunking it is empty, and used up its label | Refused |
| The last of two equal headers counts | The first `where` or `label` was dropped silently | Joined, as in HTTP |
| TRUNCATE may take pre-committed rows | Their commit was acknowledged as visible | Refused without FORCE |
