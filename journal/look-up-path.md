# The cost of a look-up

## Problem

G8 asks for 35,000 look-ups a second on 32 cores, which leaves 900 microseconds for the driver, the coordinator and the node
together. With 100 nodes on 16 cores and the result cache on, three runs of two 9 s windows each gave:

| Keys | Rate | Hits | p50, ms | p99, ms | Coordinators, cores | Nodes, cores | Driver, cores |
|---|---|---|---|---|---|---|---|
| Uniform | 15,000 | 32-45% | 7.1-12.2 | 25-132 | 6.5-8.0 | 4.2-5.4 | 2.7-3.1 |
| Zipf | 15,000 | 67-77% | 2.5-4.7 | 7-17 | 6.9-7.2 | 1.9-2.8 | 3.5-4.5 |

The coordinators take about 450 microseconds for each, whether it hits or not.

## Where the time goes

The plan was a special path that skips fragmenting. The profile said no. Samples in Java code explain about a fifth of the
coordinators' CPU time, and pruning, fragmenting, dispatch and the cache together a quarter of those. The other four fifths
are not sampled; the likely cause is system calls and wake-ups, which cost about 60 microseconds each on this kind of VM.

By thread, on one coordinator at 2,000 look-ups a second without the cache: the sessions' carrier threads 0.6 cores, the
read barrier's Raft traffic 0.35 on a follower and 0.65 on the master, storage I/O 0.23, and MySQL I/O 0.19.

## First attempts

6,000 look-ups a second without the cache, 16 nodes, on 11 cores. Three alternating runs; the first two windows of 7 s after
a warm-up of 15 s, which is too short for the compiler to finish.

| Variant | Coordinators, cores: first window | Second window | p99, ms: first window | Second window |
|---|---|---|---|---|
| Two timers for each query, thread pools sized for 32 cores | 6.0, 5.6, 6.2 | 6.9, 7.5, 7.3 | 67, 30, 54 | 61, 46, 57 |
| Timers armed in batches (3900d70) | 5.5, 5.3, 5.2 | 6.9, 7.2, 6.4 | 15, 12, 14 | 38, 65, 35 |
| The same, with `-XX:ActiveProcessorCount=4` | 4.5, 4.8, 4.7 | 5.2, 5.1, 5.3 | 37, 13, 15 | 43, 21, 19 |

Batched timers save 5 to 12% by medians. Smaller thread pools save another 11 to 25% where coordinators share a machine with
nodes. Pruning through a binary tree (58aa16e) tests about 17 bounds instead of 180; [query-optimizations.md](query-optimizations.md) has its gain.

## The roofline

The protocols force one read and one write on each of two sockets, and a share of a read barrier. With every wake-up
amortized, the I/O threads spend 42 microseconds in the kernel on those, since a loopback write also runs the receiver's TCP
stack. Planning from the cache takes 3.4. So the floor is about 45, a tenth of what was measured.

A look-up resumes its session's thread three times (request, barrier, reply), and wakes an I/O thread for each read and write.
async-profiler, which also samples the kernel, showed one more thread: the JDK's timer thread, woken by the two timed waits of
the virtual thread. In the driver, one generator thread woke a carrier for every query.

## Removing the wake-ups

35,000 look-ups a second offered, without the cache; 300 nodes and 36,000 tablets on a 32-core VM. Each row is **one window of
5 s**. Microseconds and sleeps (voluntary context switches) are per look-up, for the carriers and the I/O threads together. The
host was contended in the rows marked \*, most in the first three, which exaggerates the gain of smaller pools.

| Threads of a coordinator | Variant | Achieved | p99, ms | Microseconds | Sleeps |
|---|---|---|---|---|---|
| 32 carriers, 8 + 8 I/O \* | | 14,825 | 8,040 | 337 | 2.2 |
| \* | No JDK timers (bd34494) | 24,863 | 2,742 | 292 | 1.8 |
| \* | Also: the session writes to its socket | 24,975 | 3,090 | 342 | 2.0 |
| 32 carriers, 2 + 2 I/O \* | | 29,373 | 1,207 | 232 | 1.5 |
| | No JDK timers, as in all rows below | 33,875 | 303 | 206 | 1.4 |
| **4 carriers, 2 + 2 I/O** | | 35,070 | 60 | 187 | 0.7 |
| | Barriers at least 2 ms apart | 34,592 | 121 | 187 | 0.7 |
| | Also: always the same replica of a tablet | 34,356 | 183 | 201 | 0.9 |
| Sessions on 4 MySQL loops, 2 I/O | | 35,005 | 96 | 145 | 0.2 |
| | Same replica, barriers 2 ms apart | 35,059 | 17 | 185 | 0.6 |
| | Same replica, barriers 10 ms apart | 34,931 | 100 | 150 | 0.4 |

The wrong guess was that hand-offs are expensive. A hand-off to a *busy* thread is a queue operation; only one to an idle
thread costs a wake-up. Three coordinators that each sized their pools for 32 cores always had an idle thread. A local
cluster of 16 nodes or more now tells each its share of the machine (9626a6a), which is 5 of 32 cores. A coordinator that has
its own machine keeps full pools: its wake-ups use idle cores, and should become rarer as it fills.

| Rejected | Gain | Why not |
|---|---|---|
| Sessions on the event loops (5da8d36, removed in 1449284) | At most 40 microseconds, of 820 in all processes | It needs a private constructor of the JDK, and a long parse would stall the loop. It also estimates what a second, asynchronous statement path would gain, so that was not built. |
| Writing from the session's thread | None | The system call only moves to another thread. |
| The same replica | 1.1 to 1.4 of the nodes' 16 cores | A hot tablet would use one node instead of three. |
| Barriers 10 ms apart | 2.3 cores of nodes and 1.8 of coordinators, through larger batches | It caps a closed-loop connection at 100 queries a second. |

The driver got the same treatment (6a48396): from 5,000 arrivals a second on it sends once a millisecond, which counts in the
latency, and it uses at most 8 carriers. With 6 instead of 32, it took 3.7 to 3.9 cores instead of 5.2.

## Result

`--profile customer --seed 31 --seconds 12 --warm-up-seconds 21` at cbdfce1, three runs of each cache setting, without a
violation or a refusal. During the first run of each, the VM waited 46 and 15 s for its host's CPUs; during the others, 1 to 3 s.

| Keys, cache | Offered | Achieved | p50, ms | p99, ms | Cores: coordinators, nodes, driver |
|---|---|---|---|---|---|
| Uniform, off | 35,000 | 31,832, 35,035, 35,023 | 144, 12, 12 | **1,511**, 101, 97 | 7.9, 17.0, 3.9 |
| | 45,000 | 38,795, 44,964, 44,963 | 1,123, 29, 32 | **2,078**, 250, 222 | 8.1, 17.8, 3.7 |
| Zipf, on (71% hits) | 60,000 | 60,090, 60,090, 60,085 | 9, 8, 8 | 67, 138, 121 | 10.3, 10.4, 6.1 |
| (78% hits) | 80,000 | 51,127, 80,041, 80,073 | 2,533, 312, 286 | **5,030**, 585, 391 | 11.9, 8.9, 7.4 |

Without the cache the limit is the machine, of which the nodes take more than half: 400 to 480 microseconds a look-up. At
35,000 the coordinators take 225: 95 on the carriers, 51 for storage I/O, 36 for MySQL I/O and at least 23 for barriers. At
45,000 they take 180, and at 80,000 with the cache 150. The carriers' profile is flat: planning 17%, pruning 16%, starting
the stage 13%, the lexer 13% and column definitions 10%, on an overloaded 8-core VM.

## Regressions with the advancing cache

[Entries that advance](cache-entries.md) were designed for panels, and look-ups went through them too. At 9c5ccad, three alternating runs on 32
cores achieved 25,000 to 33,000 Zipf look-ups a second, against 42,000 to 52,000 for release 0.1.0. Profiles on a small cluster showed three causes:

- An entry was built only at the second miss, so fewer look-ups hit: 50% instead of 78% in the first window.
- The build ran on other threads than the query.
- Each key was an entry of 1 KB, which every sweep visited. It also took a record in the history of plans, which the panels need.

`LookUpCache` (8c9e6cc) is a Caffeine cache that the query's own scan fills, with encoded rows. It gives up shared misses, and results above 64 KiB.

The table has the coordinator's CPU time without the compiler threads, relative to the release. Both builds ran **at the same time** with the same seed, on `ci`
with three nodes and one coordinator, so that they shared the 8-core VM's other load. Each figure is one window of 14 s.

| Scenario, and queries a second | Before | After | Hit rate afterwards |
|---|---|---|---|
| Uniform look-ups; 1,000 before, 400 to 500 after | 1.30, 1.27, 1.24 | 1.06, 1.16, 1.15, 1.11 | The release's |
| Zipf look-ups, likewise | 1.22, 1.13 | 1.16, 1.23 | The release's |
| Queries that never repeat; 200 (f1564cf) | Not comparable | 1.12, 1.07, 1.12 | 0.02 in both |
| The usual mix on small data; 200 (f1564cf) | Not comparable | 1.24, 1.13, 1.09, while the nodes took 0.86, 0.68, 0.51 | 0.79 to 0.94, against 0.28 to 0.35 |

One later pair on 32 cores (0970b79) had 50,500 Zipf look-ups a second against the release's 49,800; neither reached the offered 60,000. With 35,000 uniform
ones offered, it achieved **32,200 against 34,800**, at 15% more coordinator CPU for each. At 3,000 a second on the small cluster, that ratio was 0.97 and 1.14.

What remains is spread out. The largest new parts of a look-up are the bounds on expression costs and the console's counters, at about 1% each.

Queries that never repeat had a p50 of 5.4, 7.0 and 5.8 ms, against 5.0, 6.4 and 5.5, and a p99 of 26, 44 and 31 against 24, 28 and 22. So they are still
slightly slower than in the release: binding compares numbers exactly, and a stage looks for views and value ranges. Three changes each removed work that had 2 to 3% of a profile:

- Calcite's field trimmer found its overloads through failed reflective lookups, with a stack trace for each (2e23ec7).
- A new plan derived all its candidate views, although only the most general one can be built at its second run.
- Each conversion of a type went through Calcite's interning.

The scenario itself had stopped testing this. One entry served its changing filter, with a hit rate of 0.93, so it now also varies a literal inside a sum.
