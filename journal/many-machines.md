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

New machines of the same sizes, on builds from the hour in which routing, the cache on disk and zones landed. Each row is **one run,** with its own seed but for the last two. *Peak* is ten seconds of twice the bytes.
No checked answer was wrong. The target has 20 large loads a minute for each MB/s; the first two runs have the driver's default of 40, as the earlier ones did.

| Run | Traffic | Most that other tenants took of a coordinator | Loads | Queries | Coordinator cores |
|---|---|---|---|---|---|
| 1 | 333 MB/s with a peak, 1,000 simple queries a second | 9% | 1,159 / 4,824 | 33 / 936 | 18 |
| 2 | The same with 333 BI and 3,333 selective queries instead. One driver lagged. | 6% | 879 / 7,600 | 25 / 1,028 | 3.0 to 4.1 each |
| 3 | The same with half as many loads, and 200 simple queries too. One driver lagged. | 10% | 1,479 to 2,862 / 21,000 to 29,000, by driver | **Collapse for 35 s;** 179 failed | 27 |
| 4 | As 3 without a peak, from a cold start | **48%,** and 45% of the master | **Collapse from the warm-up on** | Most failed | |
| 5 | Three quarters of 3 | **54%** | 707 / 16,893 | 68 / 1,549 | 25 |
| 6 | The same, with request and compiler threads at nice 10 and cache builds at 15 | **48%** | 928 / 34,983 | 47 / 2,808 | 25 |

**The collapse of the second visit is gone at its traffic:** the queries' p99 fell from 44 s to 0.9 s, and that of loads from 21 s to 4.8 s. The coordinators' own CPU time is even, at 2.6 to 3.3 cores.
**But a third of the target is not sustained,** so the whole target was not tried.

| Mean ms of large loads, on one driver | prepare | parse | forward | Cluster's backlog | queue | write | commit | publish |
|---|---|---|---|---|---|---|---|---|
| Run 1 | 70 | 66 | 83 | **550** | 52 | 221 | 81 | 49 |
| Run 2, its slowest 1% | 82 | 85 | **5,185** | 569 | 204 | 1,618 | 107 | 113 |
| Run 3 | 284 | 298 | 464 | 0 | 372 | 459 | 109 | 394 |

| Share of the time | User | Kernel and tunnels | Other tenants | Idle |
|---|---|---|---|---|
| Coordinators, run 1 | 29-37% | 15-22% | 1-9% | 39-55% |
| Coordinators, run 3 | 43-61% | 12-25% | 1-10% | 12-35% |
| Storage machines, median of runs 1 and 3 | 21-22% | 10-15% | 1% | 57-67% |

What stands in the way, in order:

1. **The coordinators' CPU in the peak.** The mean already takes 45 to 88% of six machines, and the target allows four for a third. No single method has over 6%; merging the cache's runs has 9%, keyed views 8% and, in a process's first minutes, the compiler 24%.
2. **A slow coordinator keeps its share.** Owners are assigned by their work, not by what a machine can do, and clients keep sending it a sixth of the bodies. In runs 4 to 6 one or two machines had half of their cores.
3. **Memory under saturation.** In run 3 the live heap of two coordinators grew from 3.5 to over 9 GB, and one then lost its leader for 15 s. After the run 1.8 GB were live, so it is no leak. [Three changes](cache-overload.md) followed. With them, runs 4 to 6 had no full collection, though up to 12 GB after a marking cycle.
4. **Versions, with 40 loads for each MB/s.** Run 1 published 23,500 rowsets a second, and the nodes merge 21,500. With the target's larger loads that wait is 0.
5. **One owner for the hottest table.** In run 2 it sent 275 MB/s, and its peers 113 to 192. Owners are now [added sooner](large-groups.md#who-groups) on small machines. Runs 4 to 6 have that, and are too disturbed to show its gain.

Lower priorities for bulk threads about halved the event loops' wait for a core on the undisturbed machines, but no latency improved, so they were not built.

### Faults

With a zone for each rack, 60 MB/s and 120 queries a second from one driver. The other two drivers had missed the start time, because preallocating their heaps took 25 s. The faults of run 4 met a collapsed cluster, and show nothing.

| Fault | Longest stall in ms | Worst p99 in 5 s: loads, panels |
|---|---|---|
| None | 135 to 350 | 375 to 610, 32 to 99 |
| The master is killed | 409 | 821, 218 |
| The master is paused for 8 s | 963 | 8,201, 7,203; probably the clients of the paused coordinator |
| An observer is killed, and starts after 10 s | 229 | 803, 242 |
| A zone's 112 nodes are killed | 409 | 1,615, 458 |
| They return after 45 s | 330 | 626, 85 |

No request failed. These stalls meet G28 at a third of its nodes, but at a sixteenth of the target's bytes.

## Fourth run: the target's size

**Question.** On 1,008 nodes in three zones with 1,000,000 tablets and 12 coordinators, which share of G26 holds, and which limit appears only at that size?

12 coordinators and 6 to 12 drivers of 8 cores, and 126 storage machines with 4 cores and 8 nodes each. Commit 205645f4, at half of the target: 10,000 large loads a minute with 500 MB/s, and 500 BI, 5,000 selective and 120 simple queries a second.
Each row is **one run.** No checked answer was wrong. The BI and selective answers were checked only in run 2, because the check of the others had not ended when the machines were returned.

| Run | Difference | Loads, by driver | BI and selective queries |
|---|---|---|---|
| 1 | 1,000,000 tablets in 3,000 tables, a cold start and a peak. Clients on all coordinators. | Large ones 1,700 to 3,800 / 8,600 to 24,000 | 15,400 / 30,200 |
| 2 | No client on the master. Two drivers missed the start, which left 300 MB/s. | 700 to 1,500 / 6,700 to 18,900, and 536 refusals for the hottest table | 83 / 874 |
| 3 | No client on the master, no peak, 100,000 tablets, 150 s | 560 to 940 / 3,300 to 3,800 | 93 / 687; substring searches 15,900 / 35,300 |

| Mean ms of large loads, on one driver | prepare | parse | forward | queue | write | commit | publish |
|---|---|---|---|---|---|---|---|
| Run 1 | 319 | 242 | 256 | 407 | 586 | 313 | 384 |
| Run 3 | 100 | 61 | 75 | 46 | 123 | 82 | 89 |

| Share of the time in run 1 | User | Kernel and tunnels | Other tenants | Idle |
|---|---|---|---|---|
| Eleven coordinators | 26-53% | 15-27% | 1-26% | 27-47% |
| The twelfth | 64% | 24% | 5% | 7% |
| Storage machines, median | 20% | 11% | 3% | 63% |

The machines mostly waited, and three limits appeared that six coordinators had not shown:

1. **The master's network link.** It sent 7,000 publish calls a second, and over 100 MB/s as the owner of busy tables, even without a client. A TCP handshake with it took 25 to 135 ms in the peak, and mostly 4 to 30 ms between the others.
   Every barrier, commit and publish pays that. So the master of six or more coordinators now owns no table, and [barriers overlap](read-barrier.md).
2. **The hottest table's owners** each sent 210 to 260 MB/s, and no machine ever sent more. They are now [added sooner](large-groups.md#who-groups).
3. **One saturated coordinator** kept its share in run 1, and the driver's connections to it backed up.

**Wrong guess:** that the hottest table waited for merges, because its replies said `replica_backlog`. Its highest rowset count of 178 allows a version every 270 ms. That phase also gets the time behind earlier groups, whenever the interval is not 0.

## Power loss under large and two-phase loads

**Question.** Killing a process keeps the page cache, so one machine cannot show a missing fsync. Do grouped loads, redo logs, commit logs and the cache's files survive when machines lose their unsynced writes?

Three coordinators of 4 cores and 12 nodes on six machines took 12 MB/s of production traffic, with 70 queries a second of every kind, for 200 s. A power cut killed a machine's processes and dropped their unsynced writes.
The watermarks survived, so a coordinator would have noticed an acknowledged entry that its disk lacked. The build was "Start a machine's members after a power loss has emptied their pid files"; a first run had ended on that defect of the script.

| Power cut | Longest stall | Both p99s under 1 s again after |
|---|---|---|
| The first coordinator; one storage machine | 0.2 s each | They never exceeded it. |
| All coordinators | 8.8 s | 23 s |
| All storage machines | 4.6 s | 7 s |
| Everything | 11.2 s | 19 s. 13 queries failed. |

All 3,898 loads became visible exactly once, 673 of them in two phases and 38 very large. All 15,508 answers were verified, and no operator acted.

## Fifth run: the whole target, and its faults

**Question.** With the three limits of the fourth run addressed, what happens at 1 GB/s, which share holds for ten minutes, and what do the faults of G28 cost at that share?

New machines of the same sizes, with clients on all coordinators except in run 2. Shares apply to the bytes, the large loads and the BI and selective queries; 120 simple queries a second come on top.
Runs 1 to 3 have 1,000,000 tablets in 3,000 tables, and commit 1543063b. Runs 4 and 5 have 100,000 in 200, the testers' fixes, and 8 nodes fewer, which had not been started again after run 3. Each row is **one run.**
Of 4.4 million checked answers none was wrong. The tables of run 2 were dropped before most of its checks.

| Run | Share of G26 | Seconds | Loads | Queries |
|---|---|---|---|---|
| 1 | A half, with a peak, from a cold start | 15 before the peak | 476 / 2,116 | 92 / 597 |
| | | 20 from its start | 1,469 / 11,129 | 14,851 / 18,653 |
| 2 | **The whole,** without a peak | 60 | **Collapse:** 454 of 1,012 MB/s became visible in time | No selective query was answered in time. |
| 3 | A quarter, without a peak | The first 260 | 216 / 1,600 | 40 / 4,855 |
| | | All 600 | 237 / 2,939 | **Two of six selective shapes failed** from an election at second 269 on |
| 4 | A quarter, without a peak | 120, after two faults | 201 / 1,262 | 37 / 250 |
| 5 | A half, without a peak | The first 120 | 560 / 3,054 | 87 / 691 |

**No share that was tried has both p99s under 1 s, so G26 is not met at any of them.** Half of the target is carried with level rowset counts, no refusal and a query p99 under 1 s, but the slowest loads take 3 s.
They are two-phase loads, which wait for the slowest writer of their checkpoint and then for a second barrier, write, commit and publish.

| Mean ms of large loads, on one driver | prepare | parse | forward | queue | write | commit | publish |
|---|---|---|---|---|---|---|---|
| Run 4 | 49 | 32 | 29 | 29 | 75 | 66 | 63 |
| Run 5 | 81 | 67 | 76 | 85 | 193 | 117 | 111 |

| Coordinators | User | Kernel and tunnels | Other tenants | Idle | Sent, MB/s |
|---|---|---|---|---|---|
| Run 3, a quarter | 13-24% | 12-23% | 4-33% | 38-70% | 53-87 |
| Run 5, a half | 21-42% | 14-26% | 2-26% | 30-56% | 72-203 |
| Run 2, the whole; without the first master | 31-53% | 21-29% | 1-27% | 12-46% | 156-257 |

**The limit.** The coordinators send 3.2 to 3.3 bytes for each loaded byte: to the owner, to the redo log and to three replicas. None of these machines ever sent over 260 MB/s through its tunnels, so eleven carry under 0.9 GB/s, with no room for a peak.
In run 2 their links were full while a quarter of their CPU time was idle. Messages of the journal then waited for seconds, and the master changed ten times. The whole target needs faster links, which were not available.

What else stands in the way:

1. **Round trips to the master.** At a half, a barrier round still took 40 to 106 ms in run 1, although the master owns nothing. It sends about 8,000 publish calls a second. A load has three such trips, and one with two phases has six.
   Overlapping the rounds and relieving the master shortened `prepare` from about 320 to 100 ms with a peak, on other machines; without one from 100 to 80.
2. **A new master moves owners, and BI queries can collapse.** See the faults.
3. **Memory in a collapse.** In run 2 one coordinator's live heap reached 15 of 16 GB, of which its budgets knew about 4. It did not exit, and 1.4 GB were live afterwards. No heap dump was taken at the time.

Three defects came from these runs:

- **The driver** gave the one process that sends all BI and selective queries a twelfth of the connections. So run 1 could answer at most 833 at once, and drained its backlog slowly. That also affects run 1 of the fourth visit.
- **16 queries of a shape at once** were too few at these round trips. The limit is [now up to 256](owner-weights-test.md).
- **A query that had waited kept its old versions** if the catalog had changed meanwhile, which the logs of two-phase loads do all the time. The cache no longer has those versions, so it scans, and the queue grows.
  `PlanImages` now lets it read the newest image unless its own tables, a view or an account changed. This was found by reading, after run 3 had stayed collapsed on idle machines. Run 4 did not collapse even without it, so its gain is not shown.

### Faults

| Fault | Run | Longest stall in ms | Worst p99 of loads, queries | Afterwards |
|---|---|---|---|---|
| The master is killed | 4 | 659 | 1,372, 421 | When it returned 30 s later: 6,427, 1,714, for 10 s |
| The same | 5 | 1,467 | 8,276, 891 | **From 30 s later the BI and selective queries collapsed,** until the run ended 35 s after that. Owners had moved almost every second since the election. |
| The master is paused for 5 s | 4 | 1,351 | 5,292, 4,749: its own clients | Normal after 10 s |
| A zone's 336 nodes are killed for 45 s | 3 | 460 to 2,050 on eleven drivers | Loads 2,500 to 6,000 on ten | **Two tablets had no majority,** one of them for 33 s, until repair had copied a replica. Why they had two replicas in that zone is not known. |
| All coordinators are killed and started | 3 | 14,862 | Over 30 s | 186 loads were unfinished at the end, 45 s later, or had been abandoned. |

The queries of run 3 had collapsed before its faults, and show nothing. **G28 is not met at this size.**
