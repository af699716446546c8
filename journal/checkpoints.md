# Where the time of a checkpoint goes

## Problem

Two-phase loads were the load p99 of [G20, G21](goals-on-one-machine.md) and [336 nodes](many-machines.md), and no run showed why.

## Timelines

A temporary build logged each step, and sampled the threads' CPU time and the disk five times a second. `benchmark production --scale 1 --seed 21`, 40 s of warm-up and 25 s measured, **one run each** on a 32-core VM
that ran nothing else. *Memory* is a tmpfs. Times are the median / the highest in ms, within one checkpoint. The build had [commit logs](commit-logs.md).

| Traffic | Data in | All loads, p50 / p99 | Checkpoint | Pre-commit | Fetching the stream | Queue | Encoding | Write | Commit; publication | Last load |
|---|---|---|---|---|---|---|---|---|---|---|
| G21: 200 writers, 215 MiB | Memory | 543 / 658 | Typical | 119 / 163 | 29 / 73 | 30 / 62 | 37 / 47 | 213 / 270 | 10; 4 | 614 |
| | Disk | 798 / 1,911 | Typical | 150 / 212 | 47 / 127 | 47 / 194 | 41 / 65 | 310 / 451 | 13; 17 | 899 |
| | | | Slowest | 268 / 381 | 46 / 258 | 53 / 330 | 39 / 135 | **739 / 832** | 21; 138 | 1,897 |
| G20, with the rejected routing below | Memory | Two-phase: 409 / 1,094 | 113 MiB | 101 / 220 | 1 / 49 | 0 / 116 | 5 / 73 | 17 / 100 | 11; 10 | 474 |
| | | | The peak's, 246 MiB | 241 / 389 | 0 / 157 | 0 / 243 | 7 / 110 | 196 / 480 | 22; 26 | 1,085 |

**G21's tail is the disk.** A checkpoint puts over 400 MB on it at once. In the slowest one the disk fell from 1,200 to 310 MB/s, with 6 to 8 of 32 cores busy. Another run's slowest took 4,657 ms, at 110 to 590 MB/s
and 2 to 12 busy cores. No version was delayed in either. In memory the p99 is 1.2 times the median.

**G20's peak is the CPU.** 29 to 31 cores were busy until its last load. In core-seconds: the nodes' writes and scans 6.9, the coordinators' request threads 5.3, **the JIT compilers 6.0**, the nodes' merges 2.5, and sending 1.7.
No wait for a window or a version explains it. The nodes' writes alone take 220 ms of all cores, after a pre-commit of 240 to 390.

**A checkpoint took about two versions for each table.** Its first second phase started a group alone, and the others followed up to 62 ms later: 133 loads took 78 to 92 groups. On 336 nodes at 333 MB/s, where the
cluster's merge rate binds, each load waited 550 ms for the [shared delay](version-rate-limiter.md), although nothing else can join a complete checkpoint.

## Changes

| Change | Result |
|---|---|
| A group of second phases waits for the table's other pre-commits, which the image lists, for 20 ms after each arrival and 62 ms in all (`ExpectedCommits`). | Ten commits, 3 ms apart, take one version in the simulator (`JournaledPrecommitTest`). On processes, 11 to 20% fewer groups; see below. |
| It skips the cluster's delay once none is missing or it is full, unless another such group began shortly before its loads arrived. | Checked by `SecondPhaseDelayTest` only. **Not measured on many machines.** |
| **Rejected:** each coordinator groups the loads that it logged, if a table's checkpoint has 4 MiB for each. Commits "Group the second phases of a large checkpoint where they were logged" and "Group a checkpoint's second phases on the table's owner again". | G21 in memory: 536 / 667 against 543 / 658, in 9 versions against 5. The fetch disappeared, but the write took as long. It may gain where one owner's network is the limit, which was not tried; on 336 nodes the hottest table's owner does send the most. |

The wait was compared in three pairs of runs on a shared machine: `--scale 0.1 --loads-per-minute 2000 --two-phase-share 0.8` at 3 to 6 MB/s, with about 1,200 second phases in the last 25 s.

| | Groups of second phases | All rowsets a second | Median pre-commit; second phase | Threads that waited for a core |
|---|---|---|---|---|
| Without | 597, 509, 582 | 907, 779, 917 | 337, 218, 532; 218, 169, 269 | 6, 3, 6 |
| With | 477, 438, 520 | 834, 779, 902 | 604, 345, 1,366; 467, 227, 657 | 16, 7, 23 |

**These runs say nothing reliable about latency.** Each was slower with the wait, but so were its pre-commits, which the change does not touch; other work took more of the machine, and the cluster's own CPU time was within a fifth.
The median group waited 22 to 51 ms instead of 0. Rowsets fell by only 0 to 8%. Repeat the comparison on an idle machine, and where the cluster's delay is in effect.

Wrong guesses: that one owner, or the node's one thread for each connection, limited G21; and that reading the log back mattered. With three owners, and so three connections to each node, the write did not get shorter.

## What stands in the way

500 ms needs the rows on their tablets before the checkpoint, which only [speculative transactions](shared-precommits.md#what-stands-in-the-way-of-g20) allow. Staging between the phases would hide at most the pre-commit's 100 to 390 ms,
and nothing while all cores are busy, so it was not built. Neither was a denser redo log: without Base64 it would save, by calculation, 8% of G21's disk writes and under 3% of G20's.
A longer warm-up would remove much of the compilers' quarter of the peak's CPU time.

## Alternating runs of production traffic

On an idle 32-core VM with the data on a tmpfs: 101 MB/s, seed 44, a warm-up of 50 s and a window of 30 s. *Before* lacks commit logs, the wait for a checkpoint's commits, query owners and all else that came with them, so this shows no single change.
No request failed or was refused, and no answer was wrong. Times are p50 / p99 in ms.

| Run | Before: loads | Panels | After: loads | Panels | Core-seconds that the VM waited for its host |
|---|---|---|---|---|---|
| 1 | 329 / 3,024 | 26 / 443 | 80 / 1,792 | 9 / 273 | 419 and 40 |
| 2 | 81 / 1,895 | 9 / 194 | 56 / 1,183 | 8 / 64 | 32 and 13 |
| 3 | 62 / 1,443 | 8 / 105 | 56 / 1,165 | 8 / 78 | 30 and 5 |

The later build was faster in each pair, but its host was also quieter each time. So it is no slower, and a gain is not shown. Outside the five seconds of the peak, its load p99 was 290 to 560 ms.
