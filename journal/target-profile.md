# The target profile and power loss, on real machines

## Questions

One 32-core VM cannot answer these. A thousand node processes need about 150 GB, and killing a process leaves its unsynced
writes in the page cache.

1. Does one master hold the `target` profile (1,000 nodes, 1,000,000 tablets, 20,000 loads a minute, 5,000 connections,
   3,000 queries a second) with both p99 under 1 s?
2. Is the stall under 2 s when that master is killed, and when it is paused?
3. After a power cut under load to the master, to all coordinators, to one storage machine and to all of them, is every
   acknowledged load there exactly once?

The smallest cluster for them has 20 machines of 8 cores: three coordinators, the driver, and 16 for the nodes. On `customer`
the nodes use 8 cores at a fifth of this traffic, and each needs up to 80 MiB of a machine's 8 GiB disk.

## Before the cluster

We looked for what grows with nodes times tablets, on the real state machine in one process, with a million tablets.

| Work | CPU time | Verdict |
|---|---|---|
| Registering 1,000 restarted nodes, each compared with all others | 107 to 153 ms in all | Quadratic, and harmless |
| One survey, every 3 s, off the event loop | 175 ms once warm | 6% of a core |
| A node that returns with an empty disk, on the apply thread | 39 to 65 ms | Rare |
| Replaying the creation of a table with 48,000 tablets | 46 to 105 ms | Rare |

The driver was the part that did not scale. It preloaded with two requests at a time on 8 cores, audited one node after
another, and could compute a stall only for faults that it had injected itself.

## Set-up

Commit `081d052`, default settings, on AMD EPYC VMs. Each coordinator had a heap of 8 GiB, and each storage machine ran 62 or
63 nodes. The machines were connected through tunnels, with a round trip of 1.8 to 2.4 ms, which cost about a core on each
coordinator. Their speed varies, and each figure is from one run. The commands are in
[docs/fault-testing.md](../docs/fault-testing.md#on-several-machines).

Creating the million tablets took 10 s, and preloading 56 million rows 48 s.

## One master: the first attempt

Three runs of 90 s in a row, seed 41. The master was killed, or paused, for 25 s from the 21st second.

| | Load p50, p99 ms | Query p50, p99 ms | Slowest load of the failover, ms | Longest stall, ms | Highest rowset count |
|---|---|---|---|---|---|
| Steady | 65, 318 | 20, 61 | | 71 | 592 |
| Master killed | 74, **2,207** | 23, 276 | 1,341 | 1,543 | 999 |
| Master paused | 75, **2,581** | 25, 557 | 1,857 | **2,345** | 1,132 |

All 910,445 answers were verified. The master used 2.4 cores, the followers 1.5 each and the nodes 41. The master had 6,900
descriptors open, so the common limit of 1,024 or 4,096 is too low. A new master had reached all nodes 0.3 s after its
election, and no collector pause exceeded 40 ms.

**The miss was not the failover.** No load around it was as slow as the longest stall, so that stall lay elsewhere. About
50 s later the new master began to rebalance, and moved replicas of hot partitions. Within one second the highest rowset count
rose from 93 to 999, and the version budget held those tables to a version every 4 s for the rest of the run.

The cause is in rule C2. A new replica holds version 1, so its gap starts at 2, and no merged rowset that starts at 1 can fill
it. While the source retains version 2, for the partition's first ten minutes, a clone therefore copies up to one rowset per
version. Eight tablets with 1,000 versions each are two minutes of the destination's compaction.

After the kill, 50 of 270,000 queries got no answer until Connector/J's socket timeout of 120 s. The run's connection failures
equal the killed coordinator's 1,666 connections, so these were among them, and we infer that their resets were lost. A client
needs a socket timeout.

## One master: the second attempt

Commit `717f7e7` has `919e348`, which keeps the rowsets that a clone copies from delaying loads, among other changes. The
cluster was a new one, with a round trip of 5.5 ms. The runs lasted 100 s, and that of the kill 70 s.

| | Load p50, p99 ms | Query p50, p99 ms | Longest stall, ms | Highest rowset count, first and last eighth |
|---|---|---|---|---|
| Steady | 80, 208 | 27, 77 | 81 | 123, 371 |
| Master killed 3 s before the traffic began | 77, 237 | 24, 114 | 137 | 196, 440 |
| Master paused | 90, **1,238** | 29, 602 | 1,030 | 437, 503 |
| Master killed | 79, 343 | 24, 147 | 449 | 116, 126 |

The second row was meant to be the kill, and we mistimed it. For the last row the traffic therefore went to 180,000 new
tablets, beside the million. All 1,224,515 answers were verified.

So one master holds the profile, and both stalls are under 2 s. Two things remain.

- A third of the loads went to the paused process for 25 s, and each waited for the driver's retry after 1 s. That alone puts
  the p99 above 1 s. For loads sent to the other two it was 842 ms.
- The highest rowset count did not level off, although the nodes together compacted as much as they published. It rose by 3
  a second, and by under 1 after three minutes. The throttle never engaged, and 46 rounds of rebalancing did not end it. We
  did not identify the node.

## Power loss

On the first cluster, one run of 240 s with the same traffic, on 180,000 further tablets, seed 42. A power cut killed all processes of a machine
and dropped their unsynced writes. For the second cut we also deleted the watermarks, as a reboot does. For the first we kept
it, so that the restarted coordinator would have noticed any acknowledged entry missing from its disk. It found none missing.

| Power cut | Restarted after | Effect |
|---|---|---|
| The master | 8 s | Load p99 of 1.6 s for one second |
| All three coordinators | 3 s | A stall of 10 s, and normal latency after 25 s. No operator action. |
| One storage machine, with 63 nodes | 5 s | No refusal, and no change in p50 |
| All 16 storage machines | 3 s | Nearly everything was refused for 15 s. The slowest load took 51 s. |

All 79,431 loads became visible, and all 736,258 answers were verified: nothing was lost or duplicated. Afterwards every one
of the 3.5 million replicas was at its partition's version, with the same rows as the other two. That audit took 129 s.

## Placement groups

Separate databases of 180,000 tablets on the first cluster, with the same traffic for 60 s, seed 43.

| `placement_group_size` | Load p50, p99 ms | Query p50, p99 ms | Cores of nodes, of coordinators | Highest rowset count |
|---|---|---|---|---|
| 8, the default | 82, 662 | 26, 69 | 36, 5.9 | 276 to 357 |
| 2 | 131, 307 | 43, 127 | 62, 7.1 | 87 to 104 |

Small groups spread a hot partition's compaction, which halves the load p99. They cost 70% more CPU on the nodes, and raise
the other three latencies by 60 to 85%.

## Ten minutes

Two questions remained, and both need the same 20 machines. Does the highest rowset count level off, now that one saturated
replica counts half? And do [spaced first heartbeats](failover-time.md#spacing-the-first-heartbeats) help where each machine has
its own disk?

Commit `401090c`, seed 57, a round trip of 2.9 ms, and one run of 600 s for each row. Each verified 1.92 million answers with no
violation. The faults came in the last two minutes.

| | Faults | Load p50, p99 ms | Query p50, p99 ms | Refused query attempts | Rowsets a second | Highest count |
|---|---|---|---|---|---|---|
| Defaults | Kill, pause | 103, **1,123** | 35, **7,497** | 1,176,923 | 24,702 | 221 |
| `placement_group_size=2` | Kill | 228, **1,127** | 89, **6,612** | 947,060 | 25,445 | 170, then 45 |
| 0.5 s between a busy partition's versions | None: the kill was mistimed | 130, 567 | 20, 101 | 0 | 14,862 | 29 |

The rowset count does level off, at 215 after a minute. But **with the defaults, G11 holds for only five and a half minutes**, which
the short runs had hidden. Query p99 of the median second was 64 ms at first, 470 after five minutes and over 2.5 s from then on, well
before any fault. 19 queries had no answer when the run ended. The longest stalls were 1,147 and 1,218 ms, but on saturated machines,
so the second question is still open.

**The bottleneck is the nodes' scans of the hottest partition.** Eighteen node processes had used 290 to 1,040 s of CPU, and nearly all
others under 65. That is the number of nodes that hold today's partition of the hottest table, which gets 300 scans a second and grows by
2,000 rows a second. Two machines had four of those processes each. Slow scans then filled the 64 slots of small queries, and all
dashboards were refused.

1. **Spreading the partition** over 72 nodes did not help. The added calls used what the spread gained: the median machine was at 92% CPU.
2. **Fewer versions** did, and left the median machine at 63%. A scan opens an eighth as many rowsets, the nodes write 40% fewer, and
   a cached entry lives longer. We did not separate the three. The overall hit rate stayed at 38%.

The second is in e3f9009, and 9c6b29b removed it. As a fixed rule it would also give the customer's hot tables a p99 of half a second,
where they have 70 ms. The interval should instead rise while a partition's scans are slow. That feedback from queries to the version
budget is not built.
