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

The p99 of 1,000 loads is their tenth slowest, and two of three pairs are worse. That needs longer runs on the `customer` profile, which was not run.
