# Small loads against release 0.3.0

## Problem

[Alternating runs](comparison-0.3.0.md#small-loads-on-the-later-build) gave small loads a median 12% above that of 0.3.0, and the coordinators 17% more CPU time. The limit is a tenth.
The suspects were more code for each request, and moves for heat.

**Result.** With both builds running at the same time, the median is 1 to 9% higher, and so within the limit; one of 18 measurements of the variants below was 10.5% higher. The CPU time is 14 to 24% higher, and was not won back. No change was kept.

## Where the CPU time goes

Both builds ran side by side on 12 cores of a shared machine, with 3 coordinators, 9 nodes, 2,400 loads a minute and 360 queries a second. These are async-profiler's samples of 4 ms, for 40 s after about a minute. The new build is 205645f4.

| Threads | 0.3.0 | New | Share of the added samples |
|---|---|---|---|
| JIT compilers, mostly C2, with the unnamed threads that ran them | 11,848 | 16,628 | 72% |
| Workers: statements, queries routed from peers, and parsing of loads | 4,256 | 5,560 | 20% |
| `rpc-io` | 633 | 738 | 2% |
| `ingest` | 439 | 521 | 1% |
| `master` and replay | 679 | 708 | 0% |
| All | 22,404 | 29,035 | |

So half of a coordinator's time in this benchmark is compilation, and the larger program takes longer to compile. On the workers, the largest addition is the routing of queries to their owners.
Each new planning pass (`EmbeddedTimes`, `KeyedSubplans`, `LookUpPlanner`, `PlanCost`) has about 60 samples, so none is worth removing alone. The write path's threads add little.

## Paired runs

A host's noise differs between alternating runs by as much as the gap. So three clusters ran at once on an otherwise idle 32-core VM, six times with a new seed each: 0.3.0, the new build with an
[earlier start of groups](#an-earlier-start-of-groups), and one more variant. The new build is main shortly after "Keep the partitions of an indexed table in separate transactions".
Each ran `benchmark --profile local --loads-per-minute 4000,4001 --queries-per-second 600 --warm-up-seconds 35 --seconds 25`, which measures twice. They shared the disk and the cores. No answer was wrong.

| Load p50 in ms, first; second measurement | 0.3.0 | New | New, earlier start | The same with `max_concurrent_moves=0` |
|---|---|---|---|---|
| Seed 9700 | 29.0; 20.7 | 31.1; 22.3 | 30.5; 21.8 | |
| 9702 | 28.8; 21.1 | 29.5; 23.0 | 29.2; 22.3 | |
| 9704 | 23.9; 19.3 | 24.2; 20.7 | 24.5; 20.9 | |
| 9701 | 26.9; 19.6 | | 26.2; 20.9 | 27.4; 20.5 |
| 9703 | 23.9; 20.5 | | 24.6; 21.2 | 24.0; 21.1 |
| 9705 | 25.3; 19.4 | | 27.9; 20.4 | 27.4; 20.0 |

| Seeds 9700, 9702, 9704 | 0.3.0 | New |
|---|---|---|
| Coordinators' cores, first measurement | 4.19, 4.19, 3.53 | 4.82, 4.76, 4.06 |
| Second measurement | 2.54, 2.53, 2.39 | 3.15, 3.08, 2.94 |
| Load p99 in ms, first measurement | 145, 136, 64 | 92, 101, 69 |
| Second measurement | 42, 42, 35 | 46, 54, 39 |

- **The gap is about 1.5 ms, or 7 to 9%, in the second measurement.** Its p99 is 9 to 27% higher, but is the 16th to 19th slowest load.
- **Both builds are still warming up.** Their median falls by about a quarter between the measurements, which is three times the gap. The guess that the gap would shrink meanwhile was wrong: the gap in CPU time stays at about 0.6 cores.
  No run was long enough for the compilers to finish.
- **Moves for heat cost at most about 2%,** so that suspect is mostly cleared, and the threshold stays.

## An earlier start of groups

A load that just misses its partition's group waits for that group's write and commit. "Start a group while its predecessor commits" let it write during the commit.
The mean `queue` phase fell by up to 1.2 ms, but `write`, which then includes the wait for that commit, rose by 0.1 to 0.7 ms. The median changed by -2.8 to +1.3%, for up to 4% more rowsets and up to 23% more publish calls.
Rowsets are what limits the load rate, so "Start a small group only after its predecessor's commit" removed it.

## Next

Profile a run of ten minutes, in which the compilers are idle. If the gap stays, start with the routing of cheap cached queries. If it goes, shorten the warm-up instead, with less inlining or the JDK's stored method profiles.
