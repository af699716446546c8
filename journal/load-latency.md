# Where a load's time goes

## Problem

Four idle fsyncs and round trips take 2.1 ms, and a load took 21 to 25 at the median. Nobody had measured the difference. G16 asks for
half the release's p50 and p99.

## Profile

Each layer now charges to its own phase the time that the layers below it have not reported (ab4fed2). So the phases add up without a
shared clock, also across a forward. `--profile customer --seed 61 --seconds 25` on a 32-core VM that lost about one core to its host;
mean, p50 and p99 in ms:

| Phase | 4,000 a minute, first window | Fourth window | 20,000 a minute |
|---|---|---|---|
| Prepare (the read barrier) | 3.7, 2.8, 16 | 2.4, 2.1, 6 | 6.9, 4.3, 39 |
| Parse | 0.4, 0.4, 1 | 0.4, 0.3, 1 | 0.3, 0.3, 2 |
| Forward | 2.9, 1.4, 36 | 1.2, 1.1, 7 | 13.6, 3.5, 114 |
| Queue | 9.1, 1.4, 104 | 5.4, 0.8, 38 | 94, 64, 265 |
| Write | 9.2, 6.5, 35 | 7.3, 4.8, 29 | 25, 18, 113 |
| Commit | 8.0, 5.3, 80 | 4.5, 4.0, 10 | 22, 15, 94 |
| Publish and `Visible` | 11.1, 7.7, 49 | 8.0, 6.0, 39 | 36, 27, 124 |
| The client's p50, p99 | 38, 244 | 25, 95 | 205, 465 |

The two windows in between ran under profilers and had 36, 242 and 28, 190. In the fourth the coordinators had nice level -15. We cannot
separate that from the end of compilation, which still took 1.6 cores in the first.

No phase dominates, and JFR shows no hot method. The kernel's scheduler statistics explain more:

- A coordinator thread that wakes up runs for 0.1 to 0.2 ms even if it only passes a message on, and first waits about 0.1 ms for a core.
- A node's request thread ran for 0.68 ms per wake-up and waited as long again, because scans kept 8 cores busy.
- The journal's fsync took 0.6 to 0.8 ms at the median, under strace, against 0.17 on the idle disk.
- Young collections pause each coordinator for 15 to 20 ms every 8 s, so more than 1% of the loads meet one.
- At 20,000 a minute, half of the latency is not pacing: most other phases take four times as long, for lack of cores.

## What one load costs

For a forwarded load on a follower, whose table's owner is not the master. Wake-ups are counted from the code, one after the other.

| | The protocol forces | Before | Now |
|---|---|---|---|
| Wake-ups: HTTP and parsing | 1 | 3 | 3 |
| Read barrier | 0 | 11 | 6 |
| Forward and its reply | 0 | 5 | 3 |
| Write | 2 | 4 | 2 |
| Call to the master and its reply | 2 | 6 | 2 |
| Two journal entries | 4 | 20 | 18 |
| Publish | 2 | 4 | 2 |
| **Wake-ups in all** | **11** | **53** | **36** |
| Round trips in series | 5 | 8 | 7 |
| Fsyncs in series | 4 | 4 | 4 |

In parallel, a transaction makes two calls and two fsyncs on each of its nodes, and six fsyncs in the journal. It had 1.9 loads and about
180 rowsets; a version counter for each tablet has since reduced those.

## Attempts, and each one's own gain

To separate small gains from the machine's drift, a temporary build drew each variant at random twice a second, on one cluster. **Both runs of
it on 32 cores were lost:** we released the first VM before the history check had ended, and in the second the script rejected every line,
because three phases had been added. These figures are from an earlier form that drew once a second: 18 nodes on a shared 8-core VM, the 72
quiet seconds of 135. They are medians in ms of lone loads, which took 8.9 in all. Phases that a variant cannot affect differed by up to
0.17, so no gain below is clearly more than noise.

| Variant | Without, with | Kept |
|---|---|---|
| A follower's own term counts toward its barrier (7401ea9) | Prepare 1.13, 1.05; in jobs 2.6, 2.1 | Yes: it saves a round trip with three voters |
| Raft's routine replies on its I/O thread (345c48f) | Prepare 1.12, 1.05; commit 2.03, 2.00 | Yes |
| Event loops serve their peer connections (0d75f00) | Forward 0.76, 0.67; commit 2.07, 1.95 | Yes, for two more sockets per peer |
| And their node connections (0d75f00) | Write 1.79, 1.82; publish 2.10, 2.08; whole loads in jobs **17.2, 22.6** | Yes, to keep them apart from scans; measure it again |
| Raft's replicators start on the appending thread | Commit 2.02, 2.01; in jobs 17.2, 22.5 | No |
| Requests go to a majority first (9053e11) | Write 1.74, 1.93; publish 2.02, 2.17 | No |
| A job's second group overlaps its first (f9b08d9) | In jobs: queue 4.9, 3.6; whole load 17.2, 20.7 | No |
| Also, every group waits for a pause of 1 ms | Lone loads 8.5, 10.0; in jobs 17.2, 19.1 | No |

The rejected ones with a commit were removed in 67991a9. Each figure for jobs rests on 15 to 55 jobs. Our wrong guess was 0.2 ms for each wake-up removed.

Three candidates were left alone after counting. The wait for visibility travels while the master publishes, so it costs a call and no
time. Journal entries and publishes already leave without a timer. No load waits for a compaction limit.

## Result

One window of 20 s each after 45 s of warm-up, seed 1, on a 32-core VM that waited for 1.3 to 2.2 cores of its host. The new build also
has tablet counters, the rate limiter and the incremental cache, which probably cause most of the gain.

| Loads a minute | Release: p50, p99 | Now | Ratio |
|---|---|---|---|
| 4,000 | 38, 178 | 22, 87 | 0.58, 0.49 |
| 20,000 | 133, 530 | 79, 287 | 0.59, 0.54 |

**G16 is missed.** [The timeline of a load](load-timeline.md) has the later attempts, which reversed two of these decisions.

On 6 nodes and an 8-core VM with a load average of 13 to 50, after 9 s of warm-up, the new build was *slower*: p50 137, 56 and 37
against 80, 26 and 21, and stalls after killing the master of 1,095, 646 and 196 against 201, 252 and 179. We did not find the cause.

## Three alternating runs

c1c6fdb against 0.1.0 on `customer`, seed 907, with 45 s of warm-up and windows of 24 s. Cells are p50 / p99 in ms.

| Build | vCPU seconds waited for the host | 4,000 a minute | 20,000 a minute | Stall after a master kill |
|---|---|---|---|---|
| 0.1.0 | 386, 640, 9 | 45 / 362, 41 / 355, 26 / 97 | 171 / 893, 313 / 880, 121 / 372 | 527, 814, 625 |
| c1c6fdb | 120, 1, 3 | 28 / 87, 20 / 63, 22 / 74 | 35 / 186, 29 / 115, 32 / 135 | 373, 291, 397 |

The medians would meet G16 at 4,000 only because the release had the busy host twice. The quiet pair misses it there (0.85 and 0.76), and meets
it at 20,000. The slower failover that a starved 8-core VM had suggested did not appear.
