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
| Shared barriers | None at this rate, where a round seldom serves two queries and the Raft library batches too. At 35,000 look-ups a second, barriers cost about 23 µs each *with* sharing; that rate was not run without it. | A query may wait for two rounds. |
| Shared fragments | At most one point of the hit rate: 41 against 42%. Few identical panels overlap within 3 ms. They are kept for scans that take seconds. | Claims, and their failure handling. |
| Pruning tree | None that this mix resolves with 180 partitions. It is kept because the scan of all bounds grows with the partition count. | 78 lines. |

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
