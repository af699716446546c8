# Placement follows heat

## Problem

[Groups of eight buckets](placement.md) put a partition of 48 buckets on 18 nodes, whatever its traffic. On 1,008 nodes with 100 MB/s of wide rows, the median node used 0.03 cores and the
busiest 1.35, and 14% of the loads did not finish. The rebalancer did not help. It knew only versions, acted only once a quarter of the nodes had been saturated, waited for all moves of
a round, and left every partition with over 96 versions for 12 minutes. On 336 nodes it moved 85 to 150 replicas a second for minutes, and never relieved the hottest table.

## Design

| Part | Job |
|---|---|
| `HeatMonitor`, `HeatMeter` | Count published rowsets and rows, and the scanned rows that coordinators send in their heartbeats. Average them over 20 s. Nothing is journaled. |
| `Traffic`, `NodeLoads` | One number for a node: rowsets / 64 a second (or the measured capacity) + bytes / 32 MB/s + scanned rows / 20 million a second |
| `HeatPlanner`, `MoveLimiter` | Each second, move groups off the nodes above a threshold, hottest first, to the node with the least load on itself, its host and its rack |
| `PartitionPlacer` | Give a new partition the group size that its table's peak needs |
| `ScanMeter`, `ReplicaSelector` | Avoid a replica whose node makes calls wait |

- **Overload drives moves, not a target width.** A partition is split only as far as its nodes need, so small tables keep their few calls.
- **The average divides by the time since the partition's first traffic.** So it is right after 3 s instead of a minute, for a new table and for a new master alike.
- **Bytes are rows times columns times 10.** Commits have no bytes, and sizes arrive with reports, a minute late. That overrates partial updates and underrates long strings.
- **No oscillation.** A node gives replicas away above the threshold, and takes them only up to a target halfway to the mean, or up to three quarters of the source's load.
  The balancer of counts and rows keeps to the same target. Its own rule for writes is deleted.
- **Copies are bounded twice.** A token bucket allows twice the written bytes, since a young partition grows while it is spread. And a replica moves only once its traffic has cost an eighth of
  its size, so a burst moves nothing large.
- **A new table starts narrow.** Nothing says which of its 180 partitions will be hot, and a wide start costs every small table: groups of 1 instead of 4 raised the load p50 of small loads on one machine from
  56 to 593 ms. Correcting it takes seconds while the tablets are small.
- **The rule of 96 versions now applies only below 4 KiB a rowset.** The node merges larger ones in tiers, and a clone copies the tiers.
- **A new master completes an interrupted move** without knowing its source. It replaces the voter whose node has most of the partition.

## Convergence

`HeatPlacementTest` (tag `long`) runs the real master and load path on 1,000 simulated nodes with a round trip of 20 ms. 100 tables get 25 / rank loads a second. The mean load is 0.16, and the threshold 0.31.

| Second | 5 | 10 | 15 | 30 | 60 |
|---|---|---|---|---|---|
| Highest node load | 1.12 | 0.39 | 0.32 | 0.31 | 0.30 |
| Nodes of the hottest partition, from 18 | 126 | 144 | 144 | 144 | 144 |
| Moves so far, with those of upcoming partitions | 267 | 806 | 1,099 | 2,055 | 2,368 |

No load failed, and the slowest took 233 ms. That run still had the publish evidence described below.

`HeatBenchmark` runs only the meter and the planner: 1,000 nodes, 1 GB/s in 20,000 loads a minute, Zipf, and 64 moves a second. One run each on a shared machine.

| Tables, tablets | Highest / mean load at 3 s | At 30 s | At 600 s | Moves by 60 s, by 600 s | Copied of 1,800 GB written | One round, from 300 s on |
|---|---|---|---|---|---|---|
| 300, 63,600 | 7.4 | 1.4 | 1.6 | 1,755, 2,098 | 48 GB | 2.9 ms |
| 300, 848,000 | 6.7 | 1.4 | 1.6 | 1,704, 2,017 | 47 GB | 3.2 ms |
| 3,000, 848,000 | 6.3 | 1.3 | 1.3 | 2,681, 5,511 | 64 GB | 11.4 ms |

So a round's time follows the tables with traffic, not the tablets. With 3,000 Poisson tables, noise still causes 4 moves a second. In the last minutes of the first two rows, a few nodes stay
above the threshold; probably their partitions have passed 96 tiny versions.

## Real processes

`benchmark production --scenario single-table` with 60 nodes at the default compaction rate, 1 coordinator, 20 loads of 2,500 rows a second, 50 panels and 2 uncached scans a second.
One run each of 35 s on 12 cores of a shared machine. All 2,528 answers were verified in both, and no load was refused.

| `max_concurrent_moves` | Highest / mean load | Moves, copied | Loads p50 / p99 | Panels | Highest rowset count | Versions a second | Node cores |
|---|---|---|---|---|---|---|---|
| 0 | 3.3 | | 104 / 210 | 6 / 38 | 141 | 8 | 2.3 |
| 32 | 1.25 | 111, 34 MB, all within 12 s | 75 / 237 | 8 / 51 | 116 | 15 | 3.6 |

**The p99 did not improve here, and the nodes did more work.** On 18 nodes the rate limiter made loads share versions; on 60 each load gets its own, and calls three times the nodes. Nodes that share 12 cores
cannot show the relief of a node's CPU, which is the limit on many machines. Where the whole cluster's compaction is saturated, spreading adds no capacity either.

The mixed traffic on the same 60 nodes (16 MB/s, 216 tables, a third of the loads two-phase) caused 54 moves for heat in 80 s, and none for storage. The highest load stayed at or below 0.40 through the peak,
no load was refused, and all 7,981 answers were verified.

Production traffic of 100 MB/s on 336 nodes of 42 machines, one run before and one after, with other changes in between: the highest node's cores fell from 0.29 to 0.155, at a median of 0.089. The hottest table no longer
waited for `ReplicaBacklog`, the load p99 fell from 2 to 3.9 s to 1.4 s, and 7 replicas moved each second.

## What failed

**Evidence from publishes.** Replay promotes a replica only with evidence at the visible version, and repair paused the table's commits after three stale observations. The guess was that hot partitions would
always be stale. "Spread partitions by their measured heat" therefore also fed the replies to publishes into promotions. With 30 loads a second and round trips of 20 to 200 ms, in four simulated clusters:

| Variant | Pauses | Seconds spent in moves | Mean load latency, ms |
|---|---|---|---|
| As before | 2 to 5 | 35 to 37 | 423 to 463 |
| Publish evidence, and retries instead of a pause | 0 | 34 to 36 | 397 to 439 |
| **Only retries** | 0 | 33 to 36 | 393 to 443 |

Grouping leaves gaps between versions, and a retry finds one. "Remove the publish evidence of promotions, and wait for a slow source" deleted the watcher. A move for heat pauses commits only after [sixty repairs](bugs/heat-tests-passed-by-seed.md) that needed a pause.

**The two balancers fought over tomorrow's partition.** It had no load, so the balancer of counts gathered it, and the planner spread it again: 242 moves in 30 s on 30 nodes. Both now count its forecast.

**Tiny groups always fitted the budget for even rows,** although their moves change no node's size. They are the suspected cause of the moves on 336 nodes, besides the old rule for writes. A group now needs 100,000 rows.

## Scans

A sample is a fragment's latency minus its operators' own time, so a large scan does not make its node look busy. Calls in flight multiply only the part above the cluster's baseline, so a node with idle cores
keeps its [preferred replicas](replica-choice.md) and their page cache. A node is avoided beyond twice the best replica's wait plus 10 ms, and its average fades within seconds, so it is tried again.
Scans under 5,000 rows add no heat, because spreading their partition would only add calls. **The gain of this choice is not measured.**

## Limits

- Heat is per partition. One hot bucket, or one hot key, counts as spread over all buckets.
- Peaks are soft state. After a failover at night, a table's next partitions start narrow, and are spread in their first seconds.
- The redo logs of pre-commits have no heat, and repair chooses the destination of a lost replica by counts alone.
