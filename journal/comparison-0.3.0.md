# Alternating runs against release 0.3.0

The write path, the parser and the cache's policies were rebuilt on a machine at a load average of 40 to 280, so their own entries have noisy figures. These runs alternate
the two builds on a 32-core VM that ran nothing else, with the new driver for both and a new seed for each pair. Times are p50 / p99 in ms. No answer was wrong.

## Mixed traffic

`benchmark production --scale 1 --seconds 40 --drain-seconds 10`. The first three pairs had 25 s of warm-up, and the others 50 s. "Host" is the time that the VM waited for its host's cores.

| Build | Seed | MB/s visible of offered | Loads | Refused; unfinished | Panels | Cores: coordinators, nodes | Host, s |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 9101 | 54 of 102 | 35,086 / infinite | 6,257; 1,976 | infinite | 11.6, 12.3 | 1,153 |
| 809dadab | 9101 | 102 of 102 | 4,571 / 18,307 | 145; 0 | 8,087 / infinite | 12.5, 14.1 | 28 |
| 0.3.0 | 9102 | 88 of 108 | 4,774 / 22,665 | 2,364; 0 | 935 / 17,196 | 12.9, 14.2 | 2 |
| 809dadab | 9102 | 106 of 108 | 2,785 / 19,424 | 468; 0 | 66 / 6,739 | 11.3, 14.1 | 1 |
| 0.3.0 | 9103 | 96 of 95 | 3,454 / 17,439 | 1,456; 0 | 74 / 10,545 | 12.1, 14.7 | 1 |
| 809dadab | 9103 | 95 of 95 | 2,947 / 14,039 | 2; 0 | 128 / 13,024 | 12.1, 15.5 | 7 |
| 0.3.0 | 9301 | 77 of 107 | 8,173 / infinite | 5,325; 627 | 9,878 / 33,482 | 11.1, 15.9 | 237 |
| af7c8e92 | 9301 | 98 of 107 | 4,965 / 23,215 | 1,210; 0 | 28 / 7,578 | 8.8, 12.7 | 134 |
| 0.3.0 | 9302 | 68 of 107 | 18,326 / infinite | 9,458; 1,224 | 13,019 / infinite | 12.6, 10.8 | 264 |
| af7c8e92 | 9302 | 92 of 107 | 6,185 / 23,754 | 1,873; 0 | 34 / 8,794 | 9.4, 11.9 | 229 |
| 0.3.0 | 9303 | 54 of 105 | 13,511 / infinite | 8,081; 1,031 | 763 / 18,116 | 12.2, 12.5 | 155 |
| af7c8e92 | 9303 | 105 of 105 | 2,419 / 20,519 | 3,625; 0 | 14 / 2,027 | 9.1, 10.7 | 14 |

**On a quiet host the gain in latency is small,** and G20 is missed by a factor of 40. The later build refused more than the earlier one. It has `GroupWindow` and no false cluster
backlog, but it also ran longer and on a busier host, so the cause is not known.

### Where the time goes

Seed 9303 on af7c8e92. The limit for a large load is [about 10 ms](production-traffic.md#where-the-time-goes-on-e6e3eecb).

| Large loads: 1,931 / 16,563 | prepare | parse | forward | replica backlog | queue | write | commit | publish |
|---|---|---|---|---|---|---|---|---|
| Median | 4 | 17 | 6 | 0 | 32 | 389 | 57 | 236 |
| Slowest 1%, mean | 5 | 33 | 79 | 3,026 | 10,873 | 1,957 | 242 | 696 |

| Two-phase loads: 5,557 / 23,075 | Pre-commit | The table's other writers | Second phase |
|---|---|---|---|
| Median | 835 | 589 | 544 |
| Slowest 1%, mean | 212 | 7,168 | 16,212 |

The machine was 53% in user code, 13% in the kernel, 9% waiting for the disk and 26% idle; 33 threads waited for a core on average, so the work comes in bursts. The nodes wrote
597 MB/s and used 0.74 to 1.05 cores each, so no machine is last. The last loads waited for earlier groups of their partition. [The profile at half the scale](production-bottlenecks.md)
points to the disk at the peak's checkpoint and to small rowsets. Nobody has profiled the full scale on a free machine.

## One table, appends

`--scenario single-table --seconds 20 --warm-up-seconds 20 --drain-seconds 5`, with 535,000 rows a second offered. No attempt of the new builds was refused.

| Build | Seeds | Rows a second | Loads | Panels |
|---|---|---|---|---|
| 0.3.0 | 9201-9203 | 22,000; 22,000; 22,750 | Infinite | p99 1,504-1,963 |
| d0687cd4 | 9201-9203 | 454,250; 543,000; 521,000 | 481 / 3,271; 331 / 576; 319 / 545 | p99 1,181; 618; 591 |
| af7c8e92, each directly after a mixed run | 9301-9303 | 414,500; 419,500; 514,000 | 508 / infinite; 925 / infinite; 363 / 1,922 | p99 717; 329; 946 |

The last row looked like a regression, but two of its runs had a busy host. So the two builds were alternated on another idle 32-core VM:

| Build | Seeds | Rows a second | Loads | Panels |
|---|---|---|---|---|
| af7c8e92 | 9401-9403 | 546,250; 510,000; 425,250 | 395 / 1,466; 317 / 1,356; 417 / 6,334 | p99 504; 371; 572 |
| d0687cd4 | 9401-9403 | 447,750; 477,250; 536,750 | 419 / 3,777; 341 / 2,687; 313 / 1,131 | p99 941; 435; 658 |

That shows no regression. In each pair, other tenants took more from the slower run. The slowest loads were in `write`, while the nodes wrote 700 to 800 MB/s to a disk
that takes about 1,000. So G21's rate of appends is reached on a quiet host, and its p99 of 1 s only in some runs.

## One stream, and small loads

Seeds 9201 to 9203, on d0687cd4. The later move of a load's expressions off the worker threads was not measured.

| Scenario | 0.3.0 | d0687cd4 |
|---|---|---|
| `--scenario one-stream`, MB/s | 71; 54; 65 | 184; 180; 187 |
| `--profile local`, 600 queries a second, 15 s: 4,000 loads a minute | 24 / 87; 25 / 130; 23 / 54 | 24 / 136; 25 / 78; 27 / 235 |
| The same: 20,000 loads a minute | 568 / 1,021; 486 / 966; 507 / 1,056 | 502 / 953; 438 / 995; 476 / 1,099 |
| Panel p99 at 4,000 | 21; 22; 20 | 19; 22; 21 |

The p99 of 1,000 loads is their tenth slowest, and two of three pairs are worse. The longer runs below did not repeat that.

## Small loads on the later build

[Pairs on shared cores](full-scale-writes.md#small-loads) had shown a p50 that was 28 to 42% higher, and a p99 of up to twice that of 0.3.0. These runs on the idle VM are
`--profile local --loads-per-minute 4000 --queries-per-second 600 --warm-up-seconds 35 --seconds 30`. No request failed or was refused, and no limiter delayed a load.

| Build | Seed | Loads | Panels | Point queries | Cores: coordinators, nodes | Of the coordinators': workers, compilers | For each load: publish calls, rowsets | Highest rowset count | Host, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 9601 | 24.1 / 70 | 5 / 22 | 4 / 15 | 3.8, 1.2 | 0.76, 1.13 | 4.4, 21.5 | 61 | 30 |
| 6605d0bc | 9601 | 26.4 / 59 | 6 / 21 | 5 / 17 | 4.3, 1.2 | 0.94, 1.17 | 5.3, 21.8 | 32 | 18 |
| 0.3.0 | 9602 | 23.5 / 68 | 5 / 24 | 4 / 14 | 3.5, 1.1 | 0.77, 1.02 | 4.3, 21.7 | 61 | 18 |
| 6605d0bc | 9602 | 25.5 / 56 | 6 / 20 | 5 / 16 | 4.1, 1.1 | 0.91, 1.06 | 4.9, 21.8 | 66, rising | 25 |
| 0.3.0 | 9603 | 21.8 / 49 | 5 / 20 | 4 / 15 | 3.7, 1.2 | 0.74, 0.99 | 4.9, 23.8 | 55 | 11 |
| 6605d0bc | 9603 | 26.7 / 68 | 6 / 25 | 5 / 19 | 4.7, 1.2 | 1.02, 1.22 | 5.6, 23.9 | 67, rising | 39 |

**The median load p50 is 12% higher, outside the range of 0.3.0, so G16's p50 has lost more than a tenth.** The median load p99 is 13% lower, within that range. The panels' p99 is unchanged, and
that of point queries is 17 instead of 15 ms. The coordinators use 17% more CPU time, which would explain the larger gap on too few cores. Two runs count as not `sustained`, because their rowset counts had not levelled off after 65 s.

| Mean ms, median of the three runs | prepare | parse | forward | queue | write | commit | publish |
|---|---|---|---|---|---|---|---|
| 0.3.0 | 2.7 | 0.5 | 1.4 | 3.5 | 3.6 | 4.9 | 5.2 |
| 6605d0bc | 3.5 | 0.5 | 1.5 | 4.2 | 3.8 | 5.4 | 5.6 |

No single phase has the loss, and **nothing was fixed.** There were two suspects, which [later runs](small-load-latency.md) examined.

- **More code for each request.** Each build had one CPU profile of 50 s, on 9 nodes and 12 cores of a shared machine. The release's run was overloaded, so the figures are only hints.
  `StreamLoader` had 1,171 samples against 807, and statements 3,284 against 2,696, of about 10,000 on the workers. The additions are all small: `StageViews.analyzeStage` 163, `LookUpPlanner` 130, `KeyedSubplans` 107,
  `EmbeddedTimes` 83, `OwnerCounts` 64, and 58 more in `StreamLoadOptions`. The compilers still use a core during the measurement, and a coordinator has seen only 800 loads
  when it starts, so the gap may shrink in a longer run.
- **Moves for heat.** A load publishes as many rowsets as before, but in 14 to 20% more calls, so its partitions are on more nodes. This traffic gives the mean node a
  [load](heat-placement.md#design) of 0.75, far above the lowest threshold. One pair with the same loads, 1 coordinator and 20 queries a second ran side by side on 12 shared cores, for 45 s with the warm-up.
  With the defaults it had 126 moves, all for heat, and 5.0 write and 4.5 publish calls for each load. With `max_concurrent_moves=0` it had 4.4 and 4.1, for the same rowsets. So the moves cause most of the added calls.
  Loads took 137 / 405 against 114 / 323, which is too noisy to give their share of the 12%. The moves lowered the highest rowset count from 58 to 48, so they are a trade-off, and the threshold was left alone.
  Repeat that pair on an idle machine first.

## The release's code

Each table had a fresh VM, and its rows are in the order of the runs. No request failed, and no answer was wrong or undecided.

### Mixed traffic in memory

`benchmark production --scale 1 --warm-up-seconds 40 --seconds 30 --drain-seconds 10`, with `--directory` on a tmpfs, since the disk's 450 MB/s would have decided the result. Both builds made all that was offered visible, with level rowset counts.

| Build | Seed | MB/s offered | Loads | Large loads | Two-phase loads | Panels | Refused attempts | Cores: coordinators, nodes | Host, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 901 | 94 | 1,533 / 8,135 | 1,381 / 5,478 | 2,294 / 8,886 | 65 / 10,670 | 45 | 10.6, 16.1 | 5 |
| 88737c9f | 901 | 94 | 56 / 1,404 | 37 / 665 | 396 / 1,435 | 7 / 86 | 0 | 6.9, 5.4 | 1 |
| 0.3.0 | 902 | 97 | 647 / 4,645 | 428 / 2,449 | 1,039 / 4,855 | 25 / 4,893 | 0 | 10.2, 12.0 | 1 |
| 88737c9f | 902 | 97 | 50 / 1,148 | 37 / 568 | 332 / 1,179 | 8 / 132 | 0 | 7.1, 5.7 | 1 |
| 0.3.0 | 903 | 97 | 753 / 4,713 | 530 / 2,482 | 1,013 / 4,727 | 36 / 5,542 | 0 | 10.6, 13.6 | 1 |
| 88737c9f | 903 | 97 | 51 / 1,013 | 36 / 530 | 296 / 1,083 | 7 / 77 | 0 | 6.7, 5.7 | 1 |

The median load p99 is a quarter of that of 0.3.0. **G20's panel p99 is met in memory, and its load p99 is missed by a factor of 2 to 2.8.** The peak's 5 s have a p99 of 1,099 to 1,440, and the others 274 to 528.
The machine was 57 to 59% idle, and the JIT compilers took 2.3 to 2.5 of the coordinators' cores.

### Small loads on 300 nodes

`benchmark --profile customer --loads-per-minute 4000,20000 --warm-up-seconds 42 --seconds 20 --drain-seconds 8`, on disk. Nothing was refused. Where a cell has a semicolon, the second figure is at 20,000 loads a minute.

| Build | Seed | Loads | Panels | Point queries, p99 | Ad hoc, p99 | Coordinators' cores | Write calls for a load | Highest rowset count | Host, s |
|---|---|---|---|---|---|---|---|---|---|
| 0.3.0 | 911 | 23.2 / 66; 32 / 138 | 4.9 / 21; 7.5 / 40 | 13; 20 | 28; 38 | 3.3; 5.8 | 9.5; 9.8 | 26; 127, rising | 2 |
| 76526f7e | 911 | 31.9 / 79; 58 / 228 | 6.7 / 23; 9.9 / 60 | 14; 34 | 43; 71 | 4.8; 7.9 | 11.2; 11.0 | 30; 83, rising | 31 |
| 0.3.0 | 912 | 24.9 / 62; 34 / 133 | 5.4 / 22; 8.3 / 40 | 14; 24 | 29; 46 | 3.7; 6.1 | 11.4; 9.3 | 21; 134, rising | 12 |
| 76526f7e | 912 | 30.7 / 103; 44 / 165 | 7.1 / 25; 8.5 / 40 | 20; 29 | 52; 55 | 5.0; 7.7 | 12.8; 10.5 | 32; 108 | 61 |
| 0.3.0 | 913 | 22.8 / 54; 29 / 118 | 5.0 / 20; 6.9 / 33 | 12; 21 | 25; 45 | 3.2; 5.9 | 11.1; 9.2 | 22; 126, rising | 4 |
| 76526f7e | 913 | 24.9 / 96; 31 / 127 | 5.8 / 24; 7.1 / 29 | 16; 21 | 42; 37 | 4.5; 7.2 | 13.2; 10.9 | 25; 95 | 2 |

**Small loads have lost more than a tenth, and nothing was fixed.** At 4,000 a minute, the median p50 is 32% higher and the p99 56%, and one run exceeds G13's 100 ms.
The host took more from the new build in two pairs. In the quiet pair the p50 is 9% higher, as in the [paired runs](small-load-latency.md), but the p99 is 79% higher; it is the 13th slowest load. At 20,000 that pair differs by 6 and 8%.

The host does not explain the counts. In every pair the new build makes 12 to 19% more write calls for 2 to 4% more rowsets, and its coordinators take 1.3 to 2.1 more cores.

**Moves for heat are the cause.** Commit c925de93 ran alternately with and without them, at 4,000 loads a minute and with a window of 25 s:

| Seed | Loads by default | With `max_concurrent_moves=0` | Write calls | Coordinators' cores | Clones by default | Host, s |
|---|---|---|---|---|---|---|
| 920 | 27.8 / 62 | 22.7 / 56 | 21,513; 18,387 | 4.5; 3.8 | 556 | 24; 11 |
| 921 | 26.1 / 63 | 23.9 / 50 | 22,340; 19,265 | 4.6; 4.1 | 592 | 3; 2 |
| 922 | 23.2 / 88 | 23.8 / 64 | 22,685; 19,023 | 4.2; 4.1 | 320 | 4; 2 |

Without moves the latencies are in the range that 0.3.0 had above. The moves begin at a node load of 0.3, which tiny loads reach by their versions alone, and they were still going on in the window.
They also lowered the highest rowset count at 20,000 loads a minute. A higher threshold for a load that consists of versions is the next thing to try; it was not changed without a run of production traffic.

Not run: large data and 600 s, on which G13 is defined, 120,000 loads a minute, and G21's upserts.

### BI queries

The [last changes to the cache](dashboard-cpu.md#results) had left the latency undecided, so here the earlier build is 205645f4, not 0.3.0. The command is `benchmark production --scenario bi --scale 1 --preload-rows 14000000 --warm-up-seconds 55 --seconds 20 --drain-seconds 5`,
on a tmpfs. That is G23's rate on 40% of its rows. Nothing was refused.

| Build | Seed | BI queries | Substring searches | Loads | Cores: coordinators, the busiest, nodes | Highest rowset count | Host, s |
|---|---|---|---|---|---|---|---|
| 205645f4 | 921 | 12 / 109 | 35 / 76 | 34 / 77 | 9.1, 3.4, 1.4 | 100, rising | 4 |
| 06d0450b | 921 | 9 / 76 | 28 / 320 | 27 / 63 | 6.7, 2.3, 2.0 | 113, rising | 1 |
| 205645f4 | 922 | 10 / 86 | 31 / 89 | 27 / 68 | 7.1, 2.9, 1.1 | 110 | 0 |
| 06d0450b | 922 | 8 / 67 | 30 / 60 | 27 / 84 | 6.0, 2.4, 1.0 | 112 | 8 |
| 205645f4 | 923 | 10 / 81 | 33 / 69 | 29 / 66 | 6.9, 2.9, 0.9 | 74 | 1 |
| 06d0450b | 923 | 8 / 65 | 30 / 61 | 25 / 76 | 5.6, 2.2, 1.0 | 81 | 3 |

**The median p99 of BI queries is 22% lower, and the coordinators take 15% less CPU time.** Both are outside the earlier build's range. The load p99 is higher in two pairs, but is the fourth or fifth slowest load.
The searches' p99 of 320 is their fourth slowest, and was not examined.
