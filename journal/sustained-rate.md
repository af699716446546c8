# Sixty thousand loads a minute, for ten minutes

## Problem

Three runs of two minutes had a load p99 of 763 to 805 ms. One of ten minutes had 1,071, which misses G2. We suspected scans or the
nearly full disk. A second run, whose nodes had a quota so that no disk watermark applied, had 1,080.

## Profile

That second run, at 46b38c8 with seed 51 on a 32-core VM. Latencies are the p99 of the median second.

| At minute | 1 | 3 | 5 | 7 | 9 | 10 |
|---|---|---|---|---|---|---|
| Nodes, cores | 12 | 13 | 16 | 18 | 18 | 21 |
| Coordinators, cores | 4.0 | 3.6 | 3.5 | 3.6 | 3.4 | 3.3 |
| Gathering interval, ms | 681 | 702 | 651 | 611 | 701 | 694 |
| Load p99, ms | 749 | 731 | 770 | 781 | 977 | 1,083 |
| Query p99, ms | 38 | 47 | 90 | 151 | 258 | 403 |
| Highest rowset count | 80 | 23 | 26 | 22 | 22 | 25 |

In the ninth minute the nodes' request threads had 48% of the machine, their compactors 6%, and the coordinators' virtual threads 4%;
28% was idle. A load's latency has two parts.

1. **The interval**, which the nodes' 19,200 merges a second dictate.
2. **Waiting for a core.** The run adds 13 million rows to the partitions that dashboards scan. Their versions change faster than
   panels repeat, so the cache hits 15%. The seven panels of one dashboard on the hottest table start about 120 long fragments at
   once, and writes and publishes queue behind them, because here all nodes share 32 cores.

The rowset counts also show that rebalancing had finished after three minutes. From then on, 12% of the merge capacity was headroom
for an imbalance that no longer existed.

## Attempts on the scans

A temporary driver loaded the ten minutes' rows during the warm-up, and the variants took turns in windows of 10 s. These are means
over five or seven windows, whose load p99 varied by about 100 ms either way. All already had the shorter interval below.

| Variant | Busy cores | Load p99, ms | Query p50, p99, ms |
|---|---|---|---|
| Unchanged | 22.7 | 888 | 38, 271 |
| No [lifting](result-cache.md) on partitions that keep changing | 24.0 | 1,013 | 57, 476 |
| No hedging | 22.9 | 881 | 34, 230 |
| A million rows per node before a scan spreads out, not 100,000 | 23.8 | 915 | 47, 349 |
| Scans of over 500,000 rows share the three slots of large queries | 23.5 | 852 | 32, 261 |
| Another cluster: unchanged | 22.4 | 928 | 39, 243 |
| Lifting at the second miss of a version, not the fifth | 23.1 | 951 | 50, 268 |
| Lifting at the first | 22.5 | 936 | 39, 230 |

None was adopted, and each was a changed constant or condition, so there is no commit. Two guesses were wrong. We thought that lifted
entries of hot partitions die unused, but they save more than a core. And we thought that hedging duplicates the long scans.

The slots may gain a little, but would queue dashboards with analysts to suit a machine that no customer has. We rejected two designs
on paper. Entries per tablet gain nothing, because each version of a hot table touches every tablet. Updating entries from the loaded
rows works only for DUPLICATE tables, and only on the coordinator that gathered them.

## The attempt on the interval

The throttle's target now follows the share of saturated nodes: 94% of the capacity with none, down to 87% with one in twenty
(5f5864d). In a model of the arrivals, 92% instead of 88% takes 50 ms off the wait. Making even a lone load wait, so that a job of 20
takes one version instead of two, gained 7 to 16 ms there, and was not built.

Ten minutes, with the same seed on the same VM:

| Build | Load p50, p99, ms | Query p50, p99, ms | Rowsets a second | Share merged | Highest count in each eighth |
|---|---|---|---|---|---|
| 46b38c8: 88% | 521, 1,080 | 15, 292 | 17,241 | 0.996 | 96, 97, 84, 33, 79, 96, 35, 93 |
| 2d1700c: 87 to 94%, with the mistake below | 489, 1,005 | 15, 266 | 17,912 | 0.996 | 94, 99, 80, 87, 60, 71, 62, 84 |
| **7d12169: 87 to 94%** | 478, 900 | 13, 179 | 17,881 | 0.995 | 101, 99, 86, 88, 95, 79, 33, 84 |

The interval fell from about 690 to 610 ms, which is the change's own gain. The last run's queries were faster too, so the rest of its
180 ms may be the VM. The margin is thin, and a longer run would lose it, since the scanned partitions keep growing.

The cost is less reserve for a node that falls behind, and so a few more moves. The typical highest count was 21 to 36. We attribute the
peaks near 90 to single moves, whose clones bring up to 96 rowsets; they made the middle row fail the benchmark's test for a level count.

## A mistake in the set-up

To make the documented JVM options the default of large local clusters, we replaced `-Xms3g` with `-XX:InitialRAMPercentage=100`
(ea3e16f). That sets no minimum. G1 shrank the heap to 700 MB, and minutes later grew it again inside a pause, touching every new page:
pauses of 0.4 to 1.2 s, against the usual 5 to 50 ms. We first blamed report storms, because two stalls were exactly a minute apart. The
collector's log showed the cause, and `-XX:MaxHeapFreeRatio=100` removed it (7d12169).

## After the rate falls

Three runs at 4,000 a minute that directly followed 60,000 had normal latency and merged 100% of their rowsets, but their highest count
rose to 278, 172 and 240 in the last 30 s. We did not trace it. The likely cause is the rebalancer, which estimates a partition's age as its
versions divided by its current rate. When that rate decays, a young partition looks old, is moved, and arrives with one rowset per
version (C2). The master now [observes the time instead](placement.md#a-budget-for-copies).
