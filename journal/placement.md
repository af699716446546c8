# Placement: fewer nodes per partition

## Problem

The baseline puts each replica on the least loaded node. A partition of 48 buckets is then on 144 nodes, and a load of 60
rows costs 288 calls and 288 fsyncs. On the 32-core VM a call costs a node about 0.7 ms of CPU, mostly in cold caches, and
the one disk does about 20,000 fsyncs a second (8,100 from one process). The nodes used 21.7 cores.

A query has the same problem. A simulation of replica choice gave 48 calls for one day of such a table, 118 for seven days
and 244 for 105.

## What limits the remedy

Putting `k` buckets on the same three nodes divides the calls by `k`, and multiplies each of those nodes' rowsets by `k`. A
node compacts 64 a second, and the hottest table has about 6 versions a second after grouping. So from `k` near 10 that
table must be throttled at the customer's own rate.

Putting all partitions of a table on the same nodes is best for queries, but an upsert table writes to seven partitions at
once. We rejected it on paper: at `k` = 4 the hottest one would need 72 rowsets a second per node. Fixed, disjoint triples of
nodes were rejected too, because a lost node would be rebuilt from only two sources.

We chose groups of `k` buckets, different nodes for neighboring partitions, and the same nodes again every 8 partitions.

## Measurements

`customer` on a 32-core VM, one run of 30 to 45 s each, so differences below a factor of two mean little.

| Build | `k` | Load p50, p99 ms | Query p50, p99 ms | Node cores |
|---|---|---|---|---|
| One transaction per load, no cache | 1 | 593, 1,473 | 183, 779 | 21.7 |
| The same with only this change | 4 | 56, 370 | 20, 220 | 16.7 |
| The same, with huge pages and earlier compilation on nodes | 4 | 114, 588 | 36, 290 | 15.5 |
| With group commit and the first cache | 4 | 63, 640 | 20, 206 | 16.1 |
| The same | 12 | 37, 209 | 12, 81 | 13.7 |
| With the final cache, a larger young generation on nodes and a pre-touched coordinator heap | 16 | 23, 183 and 18, 351 | 6, 36 and 5, 28 | 9.2 and 8.1 |

At 16 the p99 is the version budget holding back the hottest table, with rowset counts above 100. The default is 8.

## What it costs

Nodes' shares of the rowsets become uneven, and the busiest node sets the pace. At 30,000 to 60,000 loads a minute the
cluster compacted 14,700 to 16,700 rowsets a second with `k` = 8, and 18,200 with 4, of a possible 19,200. In a model
without CPU limits, 8 instead of 1 raises the customer's load p99 from 9 to 160 ms, and with slow compaction from 1.8 to
3.7 s ([version-budget.md](version-budget.md)).

So the gain is measured where 300 nodes share one machine's cores and disk. On 20 machines, 2 instead of 8 halved load
p99 and kept rowset counts flat, but raised load p50 and query latency by more than half
([target-profile.md](target-profile.md)). That is why the size is a setting.

A partition that would fill just one group is placed as two. One node merges 64 rowsets a second, so eight buckets on it
would allow 8 versions a second where a replica allows 16.

[heat-placement.md](heat-placement.md) has since made the size follow each table's traffic, and replaced the moves for write load described below.

## The first rebalancer

To win the evenness back, the master averaged each partition's versions a second, and moved groups off nodes that were 10%
above the mean and above 20 rowsets a second. We have no figure for its own gain. When nodes were added, its rounds and the
storage rounds undid each other about five times before they settled.

It did not fill new nodes. `MaintenanceTest` passed on 5 nodes, but on 30 it wants three new nodes within 10% of the
mean replica count after 180 s, and failed four times. We first blamed the planner's preference for idle partitions and its
10% tolerance, and changed both. Then we blamed the throttle. Both guesses were wrong: the second and third runs showed no
move at all, on a disk that was 91% full, which put every node above the watermark. On an empty disk the least filled node
reached 1,133 replicas, against a mean of 1,707. We do not know whether that is slowness, or write moves giving new nodes
the largest partitions, so that they are even by size.

## Rebalancing by one cost

db1bad5 replaced the separate rounds. Replica count, rows and write load each have a tolerated range, and a cost that grows
quadratically outside it. A move is made only if it lowers the sum, so rounds cannot undo each other. A round tries 16 random
destinations for a sample of partitions, where the first planner tried every node for every group. With that and 32 moves at
a time instead of 8, three nodes added to 29 filled in 31 s, to between 1,604 and 1,771 replicas.

Write load counts only once a node has been saturated, and relative to measured capacity. The fixed threshold of 20 rowsets a
second had switched it off exactly where it was needed most, on nodes that merge 12.

With one interval for the cluster, write moves gain no latency; they keep the busiest nodes from falling behind. Three
alternating runs of 70 s on `local` at 12,000 loads a minute:

| `max_concurrent_moves` | Load p99 ms | Share merged | Highest count |
|---|---|---|---|
| 0 | 769, 776, 804 | 0.96, 0.94, 1.00 | 61, 61, 58 |
| 32 | 776, 767, 746 | 1.07, 1.02, 1.10 | 93, 81, 88 |

The share counts merges of cloned rowsets too, so it overstates the gain, and the clones raise the highest count.

Most of the work went into moving less:

| Symptom | Cause | Change |
|---|---|---|
| 10 moves a second without end, and 60 with slow compaction | Noise pushed nodes over the edge of the range | A node is relieved only from two standard deviations above it. The rates fell to about 3 and 10. |
| 25,000 moves in two minutes with three hot tables | Any partition with one late load was worth moving off a hot node | A move must relieve 1.5% of a node's capacity. That shape was not run again. |
| 2,400 moves while the tables were being created | Placement had not finished evening out | No round while the partition count grows by 5% a survey |
| A moved replica had up to 1,132 rowsets | A new replica's gap starts at version 2, which only stale rowsets tile (C2) | Partitions with over 96 versions stay until they are about 20 minutes old |

We found no order that makes the node copy live rowsets instead in the last case. Near capacity a trickle of 10 to 20 moves a
second remains. With full-size tablets the clone limits would bound it, but that is unmeasured.

## A budget for copies

On [large data](large-data-benchmark.md) rebalancing copied 1.2 to 1.7 GB in runs whose loads wrote 3 MB. Every limit counted moves,
and none their size.

| Option | Verdict |
|---|---|
| A setting in bytes a second | No default suits both a laptop and 1.2 PB. |
| Move first, and repay from later loads | One group of the hottest partition is about 250 MB. |
| Save up a share of all loaded rows | A backfill would pay for hours of later copying. |
| **Save up half the loaded rows, only while a move waits for them** | Chosen (7bbf167). It counts rows, because sizes arrive only with reports. |

Moves that improve failure domains, a full disk or replica counts are exempt, so new nodes fill without any load. Decommissioning never
went through the rebalancer. The cost: an idle cluster keeps uneven sizes until a disk passes its watermark, and a large busy partition
stays where it is while smaller neighbors move away. Placing tomorrow's empty partitions by their table's write rate would be free, and
is not built.

On `customer` with small data, 35 s copied 4 MB for 99 loaded at 20,000 loads a minute, and 14 for 187 at 120,000. The hottest table with
a million rows and saturated nodes copied nothing for 41 MB.

A partition's age was estimated as its versions divided by its rate, so it looked old as soon as the rate fell. The master now notes when
a partition passes 96 versions, and leaves it for 12 minutes. A unit test covers that; the run in which the rate falls was not repeated.
From the node's code, the long clones need tiny tablets: only rowsets that were merged into the one at version 1 are copied singly.

## A wrong turn: ZGC

G1 pauses of 37 to 127 ms on the busy machine suggested ZGC for coordinators. Two runs with it had load p99s of 5 and 6.6 s
and one spurious election, while the three heaps grew to 18 GB. We suspect first-touch page faults on the VM, but did not
prove it. G1 with a fixed, pre-touched heap of 3 GB and four collector threads had no such stalls.
