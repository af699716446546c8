# Production traffic on many machines

## Question

On one 32-core machine, all nodes share a disk of about 1 GB/s, and that [limits production traffic](production-bottlenecks.md#the-limit) to 125 to 160 MB/s. The next
limit cannot be seen there. With a disk for every eight nodes, what stops a third of the target (333 MB/s, 336 nodes, 6 coordinators): the hottest nodes, a
coordinator's single threads, the master, or the network? And how much of it does placement by heat remove?

## Set-up

51 virtual machines, started with [these scripts](../docs/many-machines.md): 6 coordinators (three of them observers) and 3 drivers with 8 cores each, and 42 storage machines with 4 cores and 8 nodes each, in three racks.
Coordinators had 16 GiB. Nodes had 1,400 MiB, the optimizing compiler and the **default** compaction rate, so that 336 merge at most 21,500 rowsets a second.
A round trip took 1.5 ms and an fsync 0.14 ms, so a small load needs at least 6.7 ms. Each figure is from one window of 60 s, and times are p50 / p99 in ms.

The machines are linked by tunnels, which run on their cores: 0.4 to 1.5 cores of a coordinator's machine were outside its process. Other tenants took 1 to 5% of most machines,
but 22 to 29% of one coordinator and up to 53% of a storage machine.

## First run: before placement by heat, shared pre-commits and the key index

Commit 8c185066. No answer was wrong; 10 of 150,000 were undecided. In the last two runs one driver's lag had a p99 of 158 and 220 ms, which fails them by the benchmark's rule.

| Traffic | Visible MB/s | Loads | Panels | Refusals | Cores: coordinators, nodes | Node cores: median, p90, highest |
|---|---|---|---|---|---|---|
| The customer's: 100 MB/s and 600 queries a second | 98 of 98 | 120 to 292 / 1,938 to 3,865, by driver | 15 to 27 / 212 to 532 | 0 | 10.5, 33 | 0.09, 0.14, 0.29 |
| 333 MB/s and 1,000 queries a second, on 1,000 tables | 315 of 341 | 1,192 / 51,743 | 1,741 / 42,013 | 7,378 | 20, 82 | 0.20, 0.44, 1.16 |
| 333 MB/s without queries and two-phase loads | 332 of 331 | 178 / 1,361 | | 0 | 8.0, 28 | 0.07, 0.14, 0.37 |

| Mean ms of large loads, on the driver with the most rows | prepare | parse | forward | Partition's backlog | Cluster's backlog | queue | write | commit | publish |
|---|---|---|---|---|---|---|---|---|---|
| 100 MB/s | 15 | 20 | 20 | **164** | 0 | 6 | 48 | 11 | 12 |
| 333 MB/s | 145 | 192 | 242 | **2,112** | 9 | 1,211 | 1,585 | 100 | 713 |
| The same without queries and two-phase loads | 15 | 27 | 51 | 20 | 47 | 7 | 72 | 14 | 17 |
| Its slowest 1% | 101 | 270 | **931** | 67 | 0 | 28 | 310 | 37 | 46 |

| Share of the time at 333 MB/s with queries | User | Kernel and tunnels | Disk wait | Other tenants | Idle |
|---|---|---|---|---|---|
| Coordinators | 31-42% | 18-24% | 0% | 1-22% | 20-49% |
| Storage machines, median | 37% | 17% | 1% | 2% | 42% |

**The write path alone carries a third of the target on 8 coordinator cores,** and the disks no longer matter. What remains:

1. **Versions.** The hottest table waits for its nodes' merges already at 100 MB/s, while the median node is idle. Each two-phase load is a version of its own, and at 333 MB/s the whole cluster's merge rate is used up.
2. **The cache's gaps.** One coordinator dropped 267 advances, and its builds scanned 820 million rows, with only 147 MB in the cache. The nodes' CPU time tripled, and writes waited behind the scans.
3. **Forwarding.** The slowest loads, small ones too, spend most of their time on the way to the table's owner. The owners are uneven: they sent 79 to 216 MB/s.
4. **The rebalancer** created 85 to 150 replicas a second throughout, and did not relieve the hottest table.

A wrong guess: a coordinator's old generation held 9 GB, which looked like a leak. After a full collection, 456 MB were live.

## Second run: with placement by heat, shared pre-commits and the key index

New machines of the same sizes, and the three mechanisms as they first landed. No answer was wrong; 112 of 253,000 were undecided. At 333 MB/s two drivers lagged, with a p99 of 146 to 280 ms.

| Traffic | Visible MB/s | Loads | Panels | Refusals; unfinished | Cores: coordinators, nodes | Node cores: median, p90, highest |
|---|---|---|---|---|---|---|
| 100 MB/s and 600 queries a second | 98 of 98 | 138 / 1,394 | 19 / 207 | 0; 0 | 11, 30 | 0.09, 0.11, 0.16 |
| 333 MB/s and 1,000 queries a second | 332 of 338 | 1,765 / 21,102 | 4,775 / 43,971 | 1,077; 0 | 23, 101 | 0.29, 0.42, 0.72 |
| The same while other tenants took 56% of one observer | 273 of 341 | 896 / infinite | 329 / 21,779 | 95; 827 | 20, 91 | 0.24, 0.41, 0.80 |

**Placement did its part.** At 100 MB/s the wait for a partition's backlog fell from 164 ms to 1 ms, the busiest node from 3.2 to 1.7 times the median, and the moves from 85 to 7 a second.
The p99 is now the second phase of two-phase loads in the peak's checkpoint: 820 to 1,015 ms for the slowest 1%, beside 220 to 290 for their pre-commit.

**At 333 MB/s the cache is the limit.** Before the peak, each second's median load took 185 to 850 ms, and its median query 35 to 250. The peak of 666 MB/s saturates the coordinators' machines: a read barrier then takes
180 ms on average over the window, and peers failed 38 probes, each of which moves tables. Every coordinator had about 200 gaps, and its builds scanned 0.6 to 1.4 billion rows in a minute, which kept the nodes busy until the end.
The gaps themselves explain under 0.1 billion missed rows on each; over a billion were missed while an entry was being built.
All six held the same 1.3 GB of deltas, so that work does not divide.

Closing the key index's shared memory arenas took 6% of the coordinators' CPU time, because each close interrupts every thread. No local profile had shown that, and [it is fixed](bugs/key-index-native-memory.md).

## Third run: with owners of cached queries

**Question.** With each costly query on one or two owners, does a third of the target hold with its panels, through the peak? If so, what stops the whole target? And how long do loads stall when the master or a zone fails at that size?
