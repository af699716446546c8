# What each query optimization gains by itself

## Method

The optimizations had mostly been measured together. Here one at a time was switched off in a running cluster, through a
temporary patch. `--profile customer --tablets 36000 --queries-per-second 1500 --seed 23`, with 4,000 loads a minute, on a
32-core VM. Three clusters each ran the rows below in this order, for 6 s each, without a violation.

The compiler was still working during the first rows, so compare a row with *both* rows that have everything on. Windows also
differ in their random queries, by about one core of the nodes. Smaller effects are not resolved.

## The dashboard mix

| Switched off | Query p50, ms | Query p99, ms | Load p99, ms | Session threads, µs a query | Nodes, cores |
|---|---|---|---|---|---|
| Nothing | 7.3-8.5 | 27-50 | 61-167 | 713-825 | 10.4-11.4 |
| Plan cache | 9.2-10.2 | 40-48 | 86-141 | **1,776-1,870** | 9.5-9.9 |
| Shared barriers | 5.9-6.3 | 23-26 | 52-83 | 697-800 | 9.0-9.8 |
| Result cache | **10.5-13.8** | **62-136** | 102-241 | 556-588 | **15.4-16.0** |
| Shared fragments | 5.7-6.8 | 24-27 | 41-50 | 614-716 | 8.2-9.1 |
| Pruning tree | 5.6-6.3 | 21-23 | 48-59 | 616-701 | 7.5-7.8 |
| Nothing | 5.8-6.3 | 22-24 | 47-55 | 638-691 | 8.2-8.7 |

| Optimization | Gain | Cost |
|---|---|---|
| [Plan cache](plan-cache.md) | About 1 ms of CPU a query here, where the planner was not fully compiled; 0.1 to 0.3 ms once it is. | Up to 64 MiB. |
| [Result cache](result-cache.md) | 5 to 7 of the nodes' 16 cores at 42 to 46% hits, and more than half of the query p99. | About 100 µs a query on the coordinator, and up to 256 MiB. |
| Shared barriers | None at this rate, where a round seldom serves two queries and the Raft library batches too. See [below](#shared-barriers) for 35,000 look-ups a second. | A query may wait for two rounds. |
| Shared fragments | At most one point of the hit rate: 41 against 42%. Few identical panels overlap within 3 ms. They gain [in a burst](#shared-fragments). | Claims, and their failure handling. |
| Pruning tree | None that this mix resolves with 180 partitions. It gains [with thousands](#the-pruning-tree). | 78 lines. |

## In the cases that they were built for

Three more clusters of that size, at 46b38c8 with seeds 51 to 53, alternated short windows with a change on and off, without a
violation. The last two had unlimited compaction. Their VMs waited 27, 2,953 and 367 CPU seconds for the host, so the second
cluster's figures, in brackets, say little.

### Shared fragments

`query-burst`, 1,500 queries at once, six bursts each way and two more on the second cluster.

| Sharing | Query p50, ms | Query p99, ms | Load p99, ms |
|---|---|---|---|
| On | 100-143 [303, 408] | 307-384 [1,196, 1,578] | 256-344 [1,139, 2,547] |
| Off | 153-273 [180, 206] | 395-642 [658, 825] | 376-572 [546, 689] |

A burst shares 470 to 730 partition scans, which takes about a quarter off the query latency. We found no cost.

### Shared barriers

`look-ups` at 35,000 a second, in windows of 4 s.

| Sharing | Query p50, ms | Query p99, ms | Coordinators, cores |
|---|---|---|---|
| On | 57, 7; 11, 180, 4 [1,235, 5, 25] | 528, 291; 70, 653, 28 [3,265, 17, 588] | 8.0-9.1 |
| Off | 8, 4; 23, 3, 3 [879, 1,300, 9] | 60, 21; 162, 15, 14 [3,857, 1,565, 42] | 9.0-9.7 |

Wrong guess: we expected one ReadIndex for each query to overload the Raft library. Sharing saves 0.7 cores, or 20 µs a query, but
**its p99 was worse** in four of five adjacent pairs. The cause is not known. `ReadBarrier` also retries and times out by batch,
which the switch bypassed, so the next step is a profile, and then a design with those two and without the wait for a running round.

### Grouping by partition instead of a union

No gain on 300 nodes ([result-cache.md](result-cache.md), 5dc8baa). At 1,500 queries a second, two windows of 5 s had a query p99 of 24 and 28 ms
and 8.5 and 9.1 node cores; with the union, 27 and 27 ms and 8.8 and 8.6 cores. In a burst the p99 was 307 and 376 ms, against 342
and 303.

We nearly removed it, but among 300 nodes few calls should cover two partitions. So we also ran `--profile ci`, with 6 nodes, at 150
queries a second and 1,500 loads a minute: one cluster on a busy 8-core VM, still compiling, in windows of 7 s. It gains there, and stays.

| | Query p50, ms | Query p99, ms | Nodes, cores |
|---|---|---|---|
| **Grouping** | 55, 49, 34, 20, 28, 22 | 211, 166, 120, 99, 89, 96 | 1.09, 1.09, 0.69, 0.60, 0.55, 0.65 |
| Union | 77, 51, 46, 33, 36, 27 | 235, 217, 171, 114, 104, 97 | 0.81, 1.13, 0.93, 0.70, 0.78, 0.76 |

### The pruning tree

Thread CPU time in µs to select among daily partitions, in a warmed-up loop on a busy 8-core VM, three alternating runs.

| Partitions | 36 | 180 | 1,000 | 4,000 |
|---|---|---|---|---|
| One day: tree | 0.5-0.8 | 0.8-1.0 | 1.2-1.4 | 2.0-2.2 |
| One day: scan of all bounds | 1.6-2.0 | 7.8-8.8 | 45-54 | 249-259 |
| Every day: tree | 2.7-3.1 | 15-17 | 83-100 | 388-480 |
| Every day: scan of all bounds | 1.4-1.6 | 7-10 | 42-50 | 193-225 |

At 4,000 partitions the scan would double the coordinators' 250 µs for a look-up, so the tree stays. It doubles the pruning time of a
query that reads every partition, and takes 1 to 1.6 ms to build after DDL.

### Encoding large results

The same kind of loop, over rows of six integers and a date, took 258, 272 and 240 ns a row with both parts of 4eebd71. With boxed
integers it took 204, 286 and 285 ns, and with buffers that grow 345, 265 and 301. So the first part has no resolved gain, and
the second about 15%.

## Hedging

One of 300 nodes runs a fifth of the time, for 2 of the 6 s.

| Hedging | Query p99, ms |
|---|---|
| On | 23, 23, 26 |
| Off | 24, 41, 41 |

On a healthy cluster it has [no measurable cost](replica-choice.md).

## Admission

100 closed-loop analysts repeat ad hoc queries over the largest table (`--scenario analysts`), which saturates the nodes.

| Admission | Query p50, ms | Query p99, ms | Load p99, ms | Analysts' queries |
|---|---|---|---|---|
| On | 69-75 | 799-896 | 753-894 | 799-899 |
| Off | 214-275 | 833-1,017 | 1,864-2,254 | 1,202-1,357 |

Admission keeps loads under a second, for a third of the analysts' throughput. The query p99 hardly changes; the mix has 2% of
ad hoc queries, and those that are large queue with the analysts, whose own p50 was 0.9 s.

Nothing starves, but dashboards are twelve times slower than alone: 18 large queries at once fill 32 cores that 300 nodes share.
A lower default than 6 slots was not chosen, because real nodes have their own cores and real large queries run for minutes.

### Look-ups on 401090c

Three runs of 35,000 uncached look-ups a second had a p99 of 208, 248 and 211 ms. An earlier build had 101 and 97, and 1,511 on a
contended host. The VM, the warm-up, the driver's heap and the MySQL port's transport (a316e5d) may each differ, so the cause is not known.
