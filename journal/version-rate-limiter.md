# One version rate limiter

## Problem

Release 0.1.0 had four controllers with 48 constants: an exponential curve for groups, an eighth power for other loads, an integrator
on the master, and a [limit on concurrent groups](concurrency-limit.md). Two acted on the same rowset count, and each compensated for
the other. Delays began at 32 of the 1,000 rowsets that a replica may have, and no reply said which controller had caused one.

## Design

A backlog within its burst allowance delays nothing. Beyond that, the delay grows with the square of the excess, up to 4 s. Delayed loads
share a version, so the delay settles where work arrives as fast as it is done. One curve serves three backlogs, and the longest delay
applies. Each is a phase in the reply and in the metrics.

| Backlog | Allowance | 4 s at | Source |
|---|---|---|---|
| Rowsets of the partition's fullest written replica | 64 | 500, or a lower limit that a refusal has revealed | Write replies |
| Rowsets of the cluster, in seconds of merging | 7 | 19 | A leaky bucket on the master, which drains at 93% of the measured capacity |
| A coordinator's groups in flight, averaged over 2 s | 6 | 40 | Their durations |

A replica's backlog rises only with its published versions. That one rule ignores pre-committed and cloned rowsets, and so replaces
the special cases for two-phase loads and for clones. The call to the master keeps its fields, so both releases can be mixed.

## Which signal shows that the cluster is overloaded

We wanted no master, no polling and no estimate of a capacity. A throwaway model compared signals: 300 nodes with the real merge policy,
the benchmark's arrivals, instant rebalancing, no CPU limit, 90 s of warm-up and 120 to 180 s measured, one seed. Cells are the p99 wait in
ms and the share of rowsets merged. The first two columns have shared version counters.

| Delay follows | 60,000 a minute | Slow compaction | Fault |
|---|---|---|---|
| The median of the nodes' highest counts, from heartbeats | 600, 0.97 | 510, **0.77** | Counts of 180 to 300, still rising |
| The share of nodes with an overdue merge | 800, 0.98 | 480, **0.76** | The delay swings between 0.3 and 0.9 s |
| The share of writes that find an overdue merge | 610, 0.98 | 460, **0.75** | A slow node's small merges hide its backlog |
| The same, allowing for small merges | 620, 0.98 | 690, 0.93 | False delays at 11% utilization |
| The same with twice the gain, through an overload | **3,380**, 0.92 | 1,360, 0.97 | Oscillates |
| The same with an integral term, through an overload | 1,020, 1.06 | 1,700, 1.09 | Recovers in 30 s; a few busy nodes delay all loads by 0.3 s |
| **A leaky bucket at the nodes' capacity**, given exactly | 710, 0.99 | 1,250, 0.96 | Needs that capacity |

So the wish was a wrong guess. Nodes merge the fullest replica first, which leaves the backlog on cold replicas, where a write sees it only ten
versions later. The bucket sees an excess at once. With the final curve, twice the rate moved its delay from 0.64 to 1.0 s, and 10 s after the
overload it was at 0.72.

The capacity is the median merge rate of the saturated nodes, polled every 4 s while any node has an overdue merge. Two first versions failed
their tests:

- A saturated node counted as typical if it merged 60% as much as the fastest. In one quiet round a node that merges 4 rowsets a second
  passed that, and all loads then waited 4 s. Now a quarter of the nodes, and at least two, must be saturated together.
- A node that had been idle for part of a round gave too low a capacity, which delayed periodic bursts. It must now be behind at both ends.

If a quarter of the nodes are much slower than the rest, they set the delay for all.

## The concurrency limit could not simply go

The first build had two backlogs. At 120,000 loads a minute on `customer` it ran out of CPU before the bucket had filled: load p50 and p99 of
416 and 826 ms without any delay, 300 ms of that in write, commit and publish, and a query p99 of 542 ms. That added the third backlog.

## Real nodes

32 cores, one run each, with the first build. Several small clusters shared the machine. Load p50 and p99 in ms, and the highest rowset count:

| | Release | Shared counters | Tablet counters |
|---|---|---|---|
| `hot-table`, 1,000 clients, 20 s | 81, 168; 102 | 70, 136; 121 | 67, 148; 120 |
| `slow-compaction` on `local`, 130 s | 673, 1,744; 39 | 116, 1,559; 61 | 35, 205; **109, rising** |
| `customer`, 20,000 a minute, 35 s | 208, 440 in an earlier run | | 26, 121; 139 |

The last run reported three violations, whose kind was not captured. The run below had none.

With the third backlog (6ef08e3), on `customer` after only 30 s of warm-up, 35 s each:

| Loads a minute | Load p50, p99 | Query p99 | Mean delay | Share merged; highest count |
|---|---|---|---|---|
| 20,000 | 116, 419 | 91 | 6 | 0.97; 129 |
| 120,000 | 253, 778 | 107 | 117, all for transactions | **0.75; 102, rising** |

The first row used 20 cores where the earlier run used 12.5, probably for cold code. The second does not show a sustained rate: the
cluster's delay had not begun. At 23% above the capacity the allowance alone lasts 23 s, after the time to measure that capacity.
On 15 nodes with one upsert table the delay did begin. Load p99 then stayed between 0.95 and 1.23 s for a minute, with level counts.

The production code against the tests' model of 300 nodes, with shared counters, has a p99 of 170 ms at 20,000 a minute, 578 at 60,000 and 1,141
with slow compaction, and merges at least 97%.

## Drawn shapes

In the model, seeds 1 to 8 use 4 to 19% of the capacity with tablet counters, and the limiter delays none of them. Their latency is
that of the load path.

There is no valid comparison on real nodes yet. With 12 nodes on an 8-core VM that had up to 50 runnable threads, after 21 s of warm-up,
the release had a load p99 of 169 to 1,117 ms and e8f391c **577 to 2,570, worse in all seven finished pairs**. The five runs whose phases we read had
no delay, and every phase was slow, the read barrier too. The cause is not known; see also [load-latency.md](load-latency.md).

## Cost

Counts settle higher and later. In the tests' model a partition that merges 2 versions a second holds 223 rowsets instead of about 130, and
lasting overload by large loads 238 instead of 169; the tests' bounds rose from 200 to 250. Two-phase overload fell from 693 to 238.

With tablet counters and slow compaction the cluster is below its capacity, so only the hottest partitions wait. In the model the p99 wait is
0.5 to 0.6 s, the highest count levels off at 235, and the merged share is 0.91 in a run of 180 s and 0.97 in one of 600 s. A short run therefore fails
the benchmark's test for level counts, which the release passes.
