# The timeline of a load

## Problem

After the [first attempts](load-latency.md), loads took 0.85 of the release's p50 and 0.76 of its p99, where G16 asks for half. On four drawn
shapes the p99 was 0.57 of the release's, where G17 asks for a third. The phases' medians showed no cause, because they mix lone loads with jobs.

## Profile

A temporary build logged 18 instants of each load, on the clock that all processes of one machine share. It also drew the variants below each
second, so the table mixes them. `customer`, seed 61, 110 s on a 32-core VM; medians in ms.

| Step | Lone load, 18 nodes | Load in a job of 20 | Job on 126 nodes |
|---|---|---|---|
| Driver, HTTP and authentication | 1.0 | 1.2 | 1.2 |
| Read barrier, where it ran | 0.9 | 1.3 | 1.3 |
| Parse and forward | 0.8 | 0.9 | 1.0 |
| Wait for the group, and encode it | 0.3 | 2.6 | 3.3 |
| **Send the writes** | 0.6 | 0.8 | **5.3** |
| Wait for majorities | 1.5 | 2.5 | 3.3 |
| `Commit` | 2.2 | 2.4 | 2.8 |
| **Build and send the publishes** | 0.7 | 0.7 | **4.7** |
| Wait for majorities | 1.3 | 1.8 | 3.7 |
| `Visible` | 1.4 | 1.5 | 1.6 |
| Replies | 0.9 | 1.2 | 1.4 |
| Whole load | 11.8 | 18.7 | 32.3 |

Half the loads come in jobs, so the median lies between the first two columns. The p99 is an upsert job that writes seven partitions. A journal
entry takes 1.4 ms, of which the fsync is 0.5. Each call to a node took its event loop 30 to 40 µs, most of it in the kernel's `send`.

## Attempts, and each one's own gain

Gains are from a regression over the drawn variants, with their standard errors: 3,657 lone loads, 131 small jobs and 44 wide ones. The draws
were not fully independent of the warm-up: the first variant cannot affect a lone load, and yet seems to gain 5% there.

| Variant | Lone load | Small job | Wide job | Kept |
|---|---|---|---|---|
| **A job shares one transaction** | -5 ± 1% | -17 ± 6% | -36 ± 8% | Yes (151037e) |
| **Requests go to a majority first** | -1 ± 1% | -6 ± 4% | -7 ± 5% | Yes (73528d9), on weak evidence |
| A job's second group overlaps its first (f9b08d9) | +1 ± 1% | -8 ± 6% | -9 ± 8% | No: nothing was left of it beside the first row |
| No wait for the read barrier; unsafe, as an upper bound | -6 ± 1% | 0 ± 4% | 0 ± 5% | No: a safe form must parse again after DDL |

The mean of all loads was 19.3 ms without the first two. With both it was 16.0, with a p50 of 14 and a p99 of 36.

**One transaction for a job.** Its first load used to leave alone, and the other 19 waited for that write and commit. A timer for every group had
already failed, since it delays lone loads. But by the time the first load has passed its read barrier, its coordinator has received others for the
same table. The load carries that fact, and only then does its group wait, until no load has arrived for 1 ms and for at most 8. The cost: loads beside a slow
sender of the same table wait 1 ms for nothing. INSERT statements do not set the flag.

**Four threads for the calls to nodes** (f4f4d57). We had moved those connections onto the event loops to save two wake-ups, after measuring on
18 nodes. That was wrong for 300. Medians from a group's start to its visibility, drawn on one cluster each:

| Nodes written | `customer`: event loop, pool | Shape 1, random placement and bursts |
|---|---|---|
| Up to 6 | 7.1, 7.4 | |
| 7 to 24 | 8.8, 9.0 | 21, 20 |
| 25 to 60 | 13.5, 13.5 | 28, 23 |
| 61 to 130 | 26, 22 (11 groups in all) | 38, 26 |
| More | | 88, 70 |

**JVM options**, one run each on a cluster of its own, so small differences mean nothing. None was kept.

| Option | Result |
|---|---|
| Generational ZGC | A lone load took 13.9 ms against 12.2, and the coordinators 3.3 cores against 2.5, in a shorter and so colder run. Memory was the same, with a fixed heap. |
| `MaxTenuringThreshold=1` | Young pauses of 14.7 ms against 18.5, but more of them |
| `CompileThresholdScaling=0.1` | No step was faster. We had expected a gain, since a coordinator needs minutes to call the load path 5,000 times. |

Pauses matter less than we thought: a lone load that meets one is still faster than a wide job.

## The driver caused the worst latencies

In two of three runs the p99 was 156 and 245 ms, and nearly all of it passed before any coordinator saw the load. Each such series began with a
load of 10,000 rows, where we could tell. The thread that keeps the schedule generated those rows, and so sent the following arrivals 30 to 300 ms late.
Another thread now does (e6f1548). That is no gain of the product; compare builds only under one driver.

## Bursts with random placement

There a transaction writes to 30 to 280 nodes. In the bursts of shapes 1 and 7 the VM's one disk was 85 to 100% busy, at 35,000 to 54,000 writes a second,
and 2 to 6 of 32 cores were idle. Every step then waits, the journal's fsync too. The protocol forces two calls and two fsyncs on each written node. We rejected on paper
deferring the third replica until a burst ends, which would save a third of them: queries would meet lagging replicas just when the rows are newest.

## Why a starved machine favored the release

Both builds ran side by side on an 8-core VM with a load average of 42: shape 2, 16 nodes, 15 loads and 97 queries a second, 30 s after 30 s of warm-up.
CPU time in ms a second:

| Threads | Release | 94e6ffb |
|---|---|---|
| Coordinators: **the JVM's compilers** | 487 | 641 |
| Deltas and cache builds | 0 | 59 |
| `ingest`, `master` and `rpc-io` | 118 | 136 |
| Raft, with replay and read barriers | 224 | 189 |
| Requests | 239 | 272 |
| Coordinators in all | 1,168 | 1,418 |
| Nodes | 536 | 497 |
| Load p50 and p99, ms | 139, 618 | 177, 494 |

Both had 4,300 to 4,400 time slices a second. So a load costs about the same, and three fifths of the difference is the compilation of more code, which on such a machine
outlasts a short run. This is one pair, and it did not reproduce the worse p99.

On `hot-table` with 32 cores, 9c5ccad did use a fifth more coordinator CPU per load than the release, at 3% fewer loads. Its profile on the 8-core VM was flat; the only
large addition was the cache's scans and verification, at 6% of the samples. We left it.
