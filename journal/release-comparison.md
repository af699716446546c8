# Alternating runs against release 0.1.0

Single runs on shared hosts had differed by a factor of five, and the goals that the release met had not been measured again since. These runs
compare the two builds on one machine within minutes of each other. Every run is listed.

## Method

Each comparison had a new 32-core VM with 128 GiB (AMD EPYC, 76 GB of free disk on ext4, fsync on), with every process on it. The release, bf212a3, and the
newer commit took turns, the release first, each on a new cluster. The newer commit's driver measured both:

```sh
YARDMASTER_JAVA_OPTIONS=-Xmx14g bin/yardmaster benchmark --build CHECKOUT OPTIONS | benchmark/summarize-runs
```

Latencies are p50 / p99 in milliseconds, and a list has one figure for each run. Cores are those of the coordinators + the nodes. *Steal time* is the
seconds that all virtual CPUs together waited for the host during a run, including its start. No run had a violation or an undecided answer,
and none had a refusal, unless its section says so.

A window of 15 s has 1,000 loads, half of them in jobs of 20, so one slow job sets its p99. Differences within a build's own range mean nothing.

## Drawn shapes before tuning (G17)

6c55565, `--profile customer --drawn-shape --seed N --warm-up-seconds 45 --seconds 36 --drain-seconds 15`, one run each.

| Seed | Placement | Loads in a job | Loads, release | Loads, 6c55565 | Ratio of p99 | Query p99, release and 6c55565 | Rowsets per load | Steal time |
|---|---|---|---|---|---|---|---|---|
| 1 | Random | 16 | 399 / 741 | 94 / 271 | 0.37 | 140, 45 | 63, 28 | 60, 40 |
| 2 | Default | 8 | 34 / 95 | 26 / 71 | 0.75 | 23, 20 | 166, 36 | 13, 2 |
| 3 | Default | 27 | 32 / 89 | 27 / 72 | 0.81 | 31, 20 | 69, 42 | 2, 9 |
| 7 | Random | 83 | 557 / 1,022 | 227 / 485 | 0.47 | 147, 52 | 18, 9 | 10, 3 |

The geometric mean was 0.57, against a goal of 0.33. The rate limiter's p99 was 0. With random placement the write, the commit and the publication were
each 3 to 10 times slower than with the default. These four seeds were then used for [tuning](load-latency.md).

## The goals that the release met (G3, G6 to G9), and G18

9c5ccad, seed 907, three runs each. Steal time was 335, 6, 54 for the release and 123, 10, 25 for 9c5ccad, so the first pair had a busy host.

`hot-table` had its own cluster, with `--warm-up-seconds 9 --seconds 10`. The other windows ran in the table's order on one `customer` cluster, with
`--skip-replica-audit --warm-up-seconds 39 --seconds 15 --drain-seconds 10`. To share that cluster, all ran under the report storm
(`--node-setting report_interval=10s`), and a temporary change to the driver gave each scenario its own `--queries-per-second`.
So G6 has no run without a storm to compare with. Unlike [the release's own runs](performance-0.1.0.md#queries), all had 1,500 connections and the result cache.

| Scenario | Figure | Release | 9c5ccad |
|---|---|---|---|
| `hot-table` | Loads a second | 12,193, 14,459, 14,360 | 14,767, **13,836, 14,004** |
| | Load p99; coordinator cores | 219, 126, 125; 6.4-6.7 | 121, 123, 124; **7.5-7.8** |
| `steady` | Loads | 31 / 88, 31 / 79, 27 / 59 | 23 / 54, 25 / 62, 22 / 48 |
| | Query p99 | 39, 32, 29 | 19, 21, 18 |
| | Largest heap after a collection, MiB | 219, 171, 180 | **362, 355, 408** |
| `unique-queries` | Queries | 17 / 132, 13 / 58, 12 / 46 | 8 / 100, 9 / **145**, 8 / **87** |
| | Load p99; coordinator cores | 385, 137, 106; 3.9-4.5 | 176, **244, 140; 5.2-5.9** |
| `steady`, 3,000 queries a second | Queries | 12 / 125, 7 / 69, 7 / 52 | 4 / 17, 4 / 17, 4 / 14 |
| | Load p99 | 445, 318, 142 | 69, 66, 50 |
| `look-ups`, 35,000 sent a second | Answers a second | 24,546, 30,217, 31,626 | 26,479, **23,660, 24,926** |
| `zipf-look-ups`, 60,000 | Answers a second | 41,888, 51,865, 51,086 | **25,419, 32,598, 31,807**; the second left 65,359 unanswered |
| `node-slow` | Load p99; query p99 | 87, 81, 58; 25, 22, 22 | 69, 44, 47; 15, 14, 15 |
| `node-pause` | The same | 61, 57, 62; 23, 22, 22 | 47, 47, 35; 12, 13, 12 |
| `node-kill` | The same | 111, 73, 50; 32, 23, 24 | 51, 63, 47; 13, 14, 12 |
| `checkpoints` | p99 of a pre-commit; of a commit | 51 of 100 pre-commits a second, and 20,000 to 24,000 refusals | 135, 116, 131; 74, 79, 88 |
| | Merged share of the rowsets | 0.82, 0.65, 0.95 | 0.93, 0.97, 1.00 |
| | Largest heap after a collection, MiB | 238, 252, 269 | **550, 658, 616** |

Bold figures are worse than the release's. The heap includes the caches, so it is no measurement of G9's metadata.

The look-ups had regressed unnoticed, and then got a cache of their own. One pair at 0970b791 ran them first on a new cluster, after 21 s of warm-up and without the storm:

| Answers a second; latency; cores | Release | 0970b791 |
|---|---|---|
| `look-ups`, 35,000 | 34,817; 398 / 773; 7.8 + 13.2 | **32,196**; 881 / 1,404; 8.3 + 13.0 |
| `zipf-look-ups`, 60,000 | 49,839; 2,274 / 2,830; 9.9 + 9.3 | 50,500; 2,290 / 2,756; 10.3 + 9.3 |

The release did not repeat its own figure of 60,000 here. We did not find out whether the driver, the short warm-up or the VM causes that.

## The hottest table (G12)

0970b791, `--profile end-of-day --key-model K --seed 907 --seconds 15 --drain-seconds 8`, and `--low-disk-preload` for DUPLICATE. 0970b791 had 30 s of warm-up. The release
had none, because it would only start with a backlog. Steal time was 42, 9, 15 for the release and 11, 14, 2 for 0970b791.

| | Panels | Point queries | Loads | Cores in all |
|---|---|---|---|---|
| AGGREGATE, release | Over 99% unanswered | 69% unanswered | 439 / 1,591, 402 / 1,369, 333 / 1,185 | 30.5, 30.3, 29.5 |
| AGGREGATE, 0970b791 | 9 / 29, 9 / 35, 10 / 31 | 6 / 18, 6 / 19, 7 / 17 | 33 / 69, 33 / 75, 43 / 67 | 2.5, 2.5, 2.6 |
| DUPLICATE, release | 93 to 95% unanswered | 66 to 69% unanswered | 2,571 / 4,487, 2,663 / 4,173, 2,963 / 4,464 | 29.9, 30.0, 29.9 |
| DUPLICATE, 0970b791 | 9 / 21, 9 / 22 | 7 / 28, 8 / 19 | 111 / 245, 78 / 309 | **4.7**, 3.8 |

The comparison reached its time limit before the third DUPLICATE run of 0970b791. The first is above the goal of 4 cores. Its nodes used 3.5, and had up to 158 rowsets
in a replica, so they were probably still compacting the preload.

## The main job on large data (G13)

c1641494, `--profile customer --data large --node-jvm-option=-Xmx192m --seed 5101 --seconds 60 --drain-seconds 8`, with the default rowset retention. c1641494 had
54 s of warm-up, and the release none. Steal time was 457, 42, 12 for the release.

| Run of c1641494 | Loads | Panels | Point queries | Ad hoc | Cores | Steal time |
|---|---|---|---|---|---|---|
| 1 | 21 / 63 | 6 / 51 | 4 / 17 | 10 / 163 | 3.4 + 5.3 | 55 |
| 2 | 26 / 66 | 6 / 53 | 5 / 18 | 12 / 166 | 3.8 + 5.9 | 35 |
| 3 | 22 / 67 | 6 / 52 | 4 / 17 | 11 / 166 | 3.5 + 5.5 | 7 |

Rowset counts were level, at no more than 30. The cache's hit rate was 0.73, and the largest heap after a collection 950 MiB.

The release has no percentiles. We had raised the nodes' heap from 128 MiB for both builds, expecting that the nodes would then survive its overload, but 77, 98 and 86
processes ran out of memory. It refused 8,000 to 13,500 load attempts and 5,400 to 6,500 queries in each run. Two runs were stopped after 265 s, during the check of their answers.
In the third, the check reported tables as unreadable, because some tablets had no live replica.

## Load latency on small data (G16)

c8b77d1d, `--profile customer --seed 5102 --loads-per-minute 4000,20000 --warm-up-seconds 42 --seconds 24 --drain-seconds 10`. Steal time was 514, 1, 7 for the release and 227, 1, 4
for c8b77d1d, so the ratios leave out the first pair.

| Loads a minute | Build | Loads | Query p99 | Cores | Rowsets per load | Highest rowset count |
|---|---|---|---|---|---|---|
| 4,000 | Release | 99 / 397, 28 / 120, 30 / 90 | 140, 32, 29 | 2.7-3.2 + 8.4-10.0 | 90-93 | 33, 75, 35 |
| | c8b77d1d | 28 / 110, 23 / 62, 22 / 70 | 23, 18, 20 | 3.1-3.8 + 4.3-4.8 | 48-49 | 22, 23, 20 |
| 20,000 | Release | 236 / 830, 109 / 304, 110 / 351 | 154, 71, 81 | 4.3-4.5 + 13.6-14.7 | 63-67 | 99, 116, 118 |
| | c8b77d1d | 24 / 109, 27 / 103, 27 / 98 | 25, 26, 27 | 4.7-5.0 + 8.1-8.6 | 36 | 130, 132, 131 |

The goal of 0.5 is **missed at 4,000**, with ratios of 0.81 / 0.52 and 0.73 / 0.78. It is met at 20,000, with 0.24 / 0.34 and 0.25 / 0.28. All twelve windows passed the test
for level rowset counts, but at 20,000 the highest count of c8b77d1d still grew by 7 to 10 in the second half. Unshrunk loads and shared version counters were not run.

| Phases of the third run | Prepare | Parse | Forward | Rate limiter | Queue | Write | Commit | Publish |
|---|---|---|---|---|---|---|---|---|
| 4,000 | 1.7 / 7 | 0.2 / 1 | 0.8 / 8 | 0 / 0 | 2.2 / 22 | 4.1 / 19 | 3.7 / 10 | 5.3 / 19 |
| 20,000 | 2.1 / 9 | 0.2 / 1 | 0.8 / 6 | 0 / 69 | 1.6 / 19 | 4.8 / 21 | 4.0 / 18 | 7.7 / 28 |

## Drawn shapes with new seeds (G17)

06256240, `--profile customer --drawn-shape --seed N --warm-up-seconds 36 --seconds 24 --drain-seconds 10`, one run each. Cells with two figures have the release's first.

| Seed | Placement | Loads arrive in | Loads, release | Loads, 06256240 | Ratio of p99 | Query p99 | Ad hoc p99 | Steal time |
|---|---|---|---|---|---|---|---|---|
| 7311 | Default | 61% of 9 s | 338 / 2,420 | 82 / 233 | 0.10 | 350, 83 | 431, 94 | 319, 201 |
| 7312 | Random | 20% of 6 s | 400 / 845 | 224 / 410 | 0.49 | 191, 184 | 270, 220 | 48, 1 |
| 7313 | Random | 79% of 2 s | 276 / 644 | 24 / 71 | 0.11 | 180, 23 | 184, 41 | 2, 1 |
| 7314 | Random | 48% of 7 s | 1,031 / 2,017 | 227 / 624 | 0.31 | 520, 208 | 494, 375 | 5, 2 |
| 7315 | Default | 35% of 2 s | 76 / 198 | 63 / 198 | 1.00 | 47, 25 | 52, **85** | 1, 1 |
| 7316 | Random | 19% of 8 s | 945 / 2,034 | 438 / 1,204 | 0.59 | 412, 274 | 499, 470 | 220, 223 |
| 7317 | Random | 14% of 7 s | 1,004 / 1,675 | 915 / 1,378 | 0.82 | 308, **330** | 436, **1,304** | 164, 115 |
| 7318 | Random | 14% of 2 s | 441 / 938 | Not run: time limit | | 278 | 371 | 99 |

The geometric mean of the seven pairs is **0.36, which misses the goal** of 0.33. It depends on the first pair, whose host was busy: without that it is 0.45.
No shape's load or query p99 is both 20% and 10 ms worse, but the ad hoc queries alone are in two. No run was repeated.

With random placement and short bursts, load p99 remains at 0.4 to 1.4 s. The rate limiter's p99 is 0 there, and the write, the commit and the publication are
all slow, which suggests that a burst saturates the VM. Rowset counts failed the test for level counts on 7314, 7315 and 7317 with both builds, and on 7313 with
06256240 alone, at a highest count of 11. A window has as few as three bursts.
