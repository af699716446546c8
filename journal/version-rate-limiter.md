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
| Rowsets of the cluster, in seconds of merging | 7 | 16, but at most 2 s | A leaky bucket on the master, which drains at 90% of the measured capacity |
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

The first comparison on real nodes was not valid. With 12 nodes on an 8-core VM that had up to 50 runnable threads, after 21 s of warm-up,
the release had a load p99 of 169 to 1,117 ms and e8f391c **577 to 2,570, worse in all seven finished pairs**. The five runs whose phases we read had
no delay, and every phase was slow, the read barrier too. [The timeline of a load](load-timeline.md) has a later comparison.

## Cost

Counts settle higher and later. In the tests' model a partition that merges 2 versions a second holds 223 rowsets instead of about 130, and
lasting overload by large loads 238 instead of 169; the tests' bounds rose from 200 to 250. Two-phase overload fell from 693 to 238.

With tablet counters and slow compaction the cluster is below its capacity, so only the hottest partitions wait. In the model the p99 wait is
0.5 to 0.6 s, the highest count levels off at 235, and the merged share is 0.91 in a run of 180 s and 0.97 in one of 600 s. A short run therefore failed
the benchmark's test for level counts, which the release passes. The next section has the cause.

## Converging within two minutes

On `local` with slow compaction (G4), side by side with the release, the logs showed that the cluster was not below its capacity: it published 399 rowsets a
second and could merge 360. The release knew the nodes' capacity of 12 after 6 s. The new meter first reported after 43 s, and then 17 to 28. Its
rule of a quarter took the first saturated nodes for slow ones, so no delay began, and rebalancing aimed at twice the real capacity.

A second throwaway model added placement in groups, the nodes' idle merges and a simple rebalancer. Means of 12 seeds; each row adds to the one before.

| Change | Merged share after 60 s, 120 s | Level runs, % |
|---|---|---|
| None | 0.71, 0.82 | 0, 8 |
| Two saturated nodes are typical unless another has merged much faster | 0.86, 0.91 | 0, 8 |
| A full replica without a merge is overdue at any rate of versions | 0.87, 0.91 | 0, 17 |
| The bucket starts at its allowance, since measuring takes longer than a burst | 0.93, 0.95 | 17, 50 |
| It drains at 90% instead of 93% | 0.95, 0.98 | 50, 75 |
| The curve ends at 15 instead of 19; we chose 16 | 0.97, 0.96 | 75, 58 |

The first change also halved the modelled p99 at 20,000 loads a minute, from 203 to 118 ms, because rebalancing starts sooner. At 120,000 the model merges
every rowset at a p99 of 550 to 580. In the tests' model the lower target costs 40 ms at 60,000 with shared counters (618 against 578).

We first suspected the bucket, and tried three other forms. All were worse or no better.

| Rejected | Result in the model |
|---|---|
| A bucket for each node, and the delay of their 90th percentile | The delay reached 4 s and still merged only 0.86 without rebalancing |
| A bucket for the busiest quarter of the nodes | The same, and a p99 above 1 s at 120,000 |
| An allowance that shrinks while the bucket is never empty | 0.93; a step to 120,000 overshot to a p99 of 1.9 s |

No limiter can make this test certain. With ample compaction the same traffic merges only 0.90 and 0.94 in the model, because cold replicas
have fewer than the five rowsets that a merge needs.

Real nodes then found two faults that the model had hidden:

- **The capacity fell from 12 to 4**, and the delay reached 4 s. Those unmergeable rowsets kept nodes "behind", so a delayed rate was measured as their capacity, which
  lengthened the delay. An estimate now stays near the node's peak rate unless it is falling behind (f7106a1). The cluster's delay also stops at 2 s, beyond which it saves few versions.
- An unconfirmed capacity grew by 16% a minute, which ended the delay while the overload lasted. It now grows by 5% (c9b654d).

An 8-core VM shared with other work, 2 queries a second; no refusal and no violation in any run:

| Build, seed, duration | Load p50, p99 ms | Merged share | Highest count in the last two quarters | Level |
|---|---|---|---|---|
| Release, 1, 120 s | 553, 1,576 | 1.02 | 35, 36 | Yes |
| Before, 1, 120 s | 60, 173 | 0.87 | 87, 89 | No |
| f16cdca, 1, 120 s | 268, **4,037** | 1.12 | 35, 33 | Yes |
| f16cdca, 2, 60 s | 48, 349 | 0.89 | 59, 60 | No |
| f7106a1, 1, 120 s | 91, 1,176 | 0.96 | 34, 45 | No |
| f7106a1, 2, 90 s | 69, 493 | 0.98 | 60, 60 | Yes |
| **c9b654d**, 1, 120 s | 192, 1,130 | 1.00 | 34, 41 | Yes |
| **c9b654d**, 3, 120 s | 84, 639 | 1.01 | 38, 38 | Yes |
| **f4f4d57**, 4, 60 s | 209, 978 | 1.02 | 36, 37 | Yes |

In both releases the share includes merges of the rowsets that rebalancing clones.

On `customer` with 32 cores (66612e4), three consecutive windows of 50 s after 30 s of warm-up, with no violation:

| Loads a minute | Load p50, p99 | Query p99 | Merged share | Highest count in the last two quarters | Level |
|---|---|---|---|---|---|
| 20,000 | 34, 244 | 64 | 1.00 | 137, 138 | Yes |
| 120,000 | 260, 577 | 118 | 1.08 | 95, 111 | No |
| 120,000 | 247, 545 | 98 | 1.08 | 91, 102 | Yes |

The measured capacity stayed between 61 and 65, for a true 64. The first row's p99 is from its first seconds; later seconds had 100 to 140. At 120,000 the highest count jumped from about 30
to about 90 while rebalancing ran. We attribute that to clones, which bring up to 96 rowsets, so whether a short window counts as level depends on when a move falls.

## The tests' bounds

We tried to restore the bound of 200 rowsets, with a replica curve that ends at 350 instead of 500. The slow partition then held 168. But large loads, which reserve their
start times ahead, reached 285 and committed 13% less, and a checkpoint of 300 writers delayed small loads by over a second. So the curve and the bound of 250 stay.
The same commit that raised it lowered three other bounds, from 800 and 950 to 250 and 400.

The test of refusals needs a burst of 800 large loads instead of 300 by design: a burst may now fill three quarters of the rowset limit.
The test with slow nodes, which had gone with the concurrency limit, is back for the third backlog.
