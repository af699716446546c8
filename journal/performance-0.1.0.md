# The performance of release 0.1.0

[benchmark.md](../docs/benchmark.md) describes the traffic and how it is measured. Unless a section says otherwise, figures are for the
`customer` profile (300 nodes, 180,000 tablets, 1,500 connections, 600 queries a second) with every process on one 32-core
AMD EPYC VM, default settings and fsync on. Every run's answers were checked, with no violation. Latencies are in milliseconds.

```sh
bin/yardmaster benchmark --profile customer
```

That includes a warm-up of 90 s, because 304 JVMs compile at once: after only 30 s, load p99 at 60,000 a minute was above 2 s.
Short runs had 12 to 75 s. The VM's host matters too: while it took two cores from the VM, load p99 at 4,000 a minute was 180 to 680.

*Baseline* is commit b6f003b: the same system with one transaction per load, no result cache and each replica placed
separately. Doris and StarRocks were not run.

## Steady state

`--seed 61 --seconds 120`, three alternating runs, and one run of 600 s each with other seeds on other VMs.

| Loads a minute | Load p50 | Load p99 | Query p50 | Query p99 | Runs with level rowset counts |
|---|---|---|---|---|---|
| 4,000, baseline | 285, 251, 259 | 1,021, 849, 945 | 78, 66, 70 | 500, 448, 498 | 3 of 3 |
| 4,000, right after 60,000 | 21, 24, 21 | 72, 101, 71 | 8, 9, 8 | 46, 53, 46 | **0 of 3** |
| 4,000 on a new cluster, on another VM | 23, 22, 23 | 73, 53, 61 | 7, 6, 7 | 25, 23, 24 | 3 of 3 |
| 4,000 for 600 s | 21 | 73 | 6 | 33 | 1 of 1 |
| 60,000 | 460, 454, 459 | 738, 741, 753 | 10, 9, 9 | 72, 62, 66 | 3 of 3 |
| 60,000 for 600 s | 478 | 900 | 13 | 179 | 1 of 1 |

At 4,000 the load p50 is about ten times the roofline of four idle fsyncs and round trips (2.1 ms). The three coordinators
used 1.8 cores in all and the nodes 10, against 21 with the baseline. At 60,000 they used 3.7 and 13. After the rate fell, the
nodes merged all that they published, but [the highest rowset count rose](sustained-rate.md#after-the-rate-falls) to 172-278.

The margin at 60,000 shrinks as the queried partitions grow and the nodes' scans take more of the VM. The baseline sustains
about 4,000 at best.

## Latency by load rate

`--seed 31 --seconds 30 --loads-per-minute 10000,20000,40000,60000,80000`, one run each. Nothing was refused.

| Loads a minute | 10,000 | 20,000 | 40,000 | 60,000 | 80,000 |
|---|---|---|---|---|---|
| Load p50, p99 | 39, 199 | 208, 440 | 359, 612 | 438, 783 | 531, 908 |
| Query p50, p99 | 10, 73 | 14, 97 | 10, 62 | 12, 75 | 14, 90 |

The nodes merge at most 19,200 rowsets a second, which sets how long loads wait for a shared version. With unlimited
compaction, load p99 at 60,000 was 319 to 420 in six windows of 15 s.

![Latency by load rate, rowset counts over time, and latency through a failover](performance-0.1.0.png)

That release's `benchmark/plot-runs` draws these from the files of `--output`.

## Faults and bursts

`--seconds 30 --skip-replica-audit --scenario NAME`, at 4,000 loads a minute, or as short as 18 s. A list has one figure for each
run. No load or query was refused.

| Scenario | Load p99 | Query p99 | Longest stall |
|---|---|---|---|
| `steady` | 96, 65, 64 | 29, 20, 21 | 79, 146, 48 |
| `node-kill` | 55, 73, 79 | 26, 24, 28 | 48, 55, 52 |
| `node-pause` | 70, 158, 66 | 24, 23, 23 | 61, 145, 43 |
| `node-slow` | 45, 87, 66 | 24, 22, 27 | 51, 50, 49 |
| `report-storm`, 40 s | 54 | 24 | 67 |
| `query-burst`: 1,500 at once | 204 | 442 | 459 |
| `load-burst`: 8,000 at once | 2,899 | 189 | 499 |
| `master-kill`, six runs | 79-439 | 186-277 | 259-615, median 310 |
| The same traffic on 6 nodes with unlimited compaction | 49-249 | 203-213 | 185-338, median 287 |
| `master-kill` with the baseline | 4,084 | 1,068 | 2,667 |
| `master-pause`, counting requests sent to the paused process | 1,054 | 8,757 | 1,217 |
| The same on those 6 nodes | 1,021, 1,021 | 5,291, 5,820 | 993, 919 |
| `slow-compaction`, 180 s; all rowsets were merged | 1,347 | 38 | 380 |
| `slow-readers`: 600 exports | 241 | **1,447** | 304 |

In two runs of `overload`, 120,000 loads a minute for one minute were all served, with a typical second's p99 at 1.0 to 1.1 s.
In the next 10 s that figure was 0.82 s, against 0.74 s before.

## Queries

| Options | Query p99 |
|---|---|
| `--queries-per-second 3000 --connections 5000`, 25 s | 57 |
| `--scenario look-ups --queries-per-second 35000`, with `query_result_cache_bytes=0` | 208, 248, 211 |
| `--scenario zipf-look-ups --queries-per-second 60000` | 67, 138, 121 |

The look-ups ran three times for 12 s. Without the result cache, dashboards need almost
twice the node CPU. Other traffic is in the journal, for [queries](query-shapes.md) and
[loads](load-shapes.md).

## One hot table

`--scenario hot-table --seed 61 --seconds 20`: labeled one-row loads a second into 8 buckets on 6 nodes, three alternating runs.

| | Current | Baseline |
|---|---|---|
| `--clients 1000` | 14,942, 15,567, 15,296 | 13, 13, 13, at the nodes' rowset limit |
| `--clients 500`, unlimited compaction | 17,527, 18,553, 18,413 | 732, 800, 802 |

## 1,000 nodes

The `target` profile on 20 VMs of 8 cores, one run of 70 to 100 s each unless stated. Their speed varies, and their network had a
round trip of 3 to 5.5 ms. The commands are in [fault-testing.md](../docs/fault-testing.md#on-several-machines).

| | Load p50, p99 | Query p50, p99 | Longest stall |
|---|---|---|---|
| Steady | 80, 208 | 27, 77 | 81 |
| Master killed, with the traffic on 180,000 further tablets | 79, 343 | 24, 147 | 449 |
| Master paused for 25 s, counting loads sent to it | 90, 1,238 | 29, 602 | 1,030 |
| 600 s, with a kill and a pause near the end | 103, **1,123** | 35, **7,497** | 1,147 |

These machines do not sustain the profile. After five and a half minutes the scans of the hottest partition saturate some of
them, and dashboards are refused. Power cuts to coordinators and nodes under this traffic lost nothing
([journal/target-profile.md](target-profile.md)).

## Metadata

Creating 180,000 tablets takes 5 to 7 s, and a million 10 s on the 20 VMs. An image needs 116 to 127 MB of heap per million
tablets. Heap, failover and restart time are the same with 50 million labels. Comparing a report costs 7 to 9 ms of CPU per
10,000 replicas, or 11 to 21 ms with random placement. The method is in
[journal/metadata-scale.md](metadata-scale.md).
