# Running the tests in parallel

## Problem

`bin/test` was one serial `mvn verify`. It took 22 minutes on 32 cores, of which about 3 were the static checks, and it skipped all 178
tests with the tag `long`, among them the rolling upgrade. The aim was 10 minutes with more of them, without making tests flaky.

## Options

Only the last was built. The others were rejected by reading.

| Option | Drawback |
|---|---|
| `mvn -T` with Surefire's `forkCount` | A module's tests wait for those of its dependencies, and the slowest modules are last. The two factors multiply, so nothing bounds the number of clusters. |
| JUnit's parallel execution in one JVM | Classes share a cluster and static state, and two occupy the scheduler of virtual threads. |
| One Maven process per shard | Each must resolve the other modules, which needs `mvn install` or another pass through the reactor. |
| A queue from which JVMs take classes | The classes that share a cluster would differ in each run, so a failure could not be repeated. |
| **Fixed shards on the JUnit Platform's launcher** | About 500 lines of our own, in `tests/runner`. |

A shard is a consecutive range of one module's classes, in alphabetical order, with at most 60 recorded seconds unless it is one class.
The split is the same on every machine; only the number of concurrent shards differs. The longest start first. A shard fails unless
it exits with 0 and has reported exactly its classes. The static checks compile into `target/checks`, as one more job.

## Measurements

Other builds and clusters shared the machine in all of these runs, so they overstate the times.

| Run | Cores | Concurrent shards | Load average of the 32 cores | Result |
|---|---|---|---|---|
| Compilation in a fresh clone, beside that of the previous release | 12 | | 4 | 37 s |
| All regular tests, before any time was recorded | 12 | 5 | 40 to 58 | 685 s; 3,488 passed, none failed |
| The static checks within that run, with two threads | | | | 379 s |
| A fresh clone with the long tests below, on the nearly idle machine | 32 | 8 | 8 to 30 | 450 s for 3,995 tests. Six failed, all from that day's changes and none from timing. |

The classes of that run add up to 2,759 s, and the longest took 107 s. With the long tests below, the sum is 3,700 s: eight minutes
on eight shards if the machine were as busy.

## Which long tests run

36 classes were tried, and 32 had finished, without a failure, when the run was stopped at a load average of 230. The list,
`tests/runner/long-tests.txt`, began with 19 of them. Left out are:

- benchmarks, the large scenarios, and tests that need a browser or download a corpus or programs, which were not tried;
- the slowest, such as `ConcurrentWriteTest` (372 s), `RepairProgressTest` (348 s), `SortedLoadTest` (250 s), `MutatedQueryTest` (200 s) and
  `GroupRateLimitTest` (166 s);
- `SlowUpdateTest`, which failed in a second run, at a load average above 100;
- most classes of expected failures: one that depends on a race fails the build when it happens to pass.

With fewer than four concurrent shards the list is skipped, so that a small machine takes no longer than it must.

## What parallelism broke

- **Downloads.** With an empty local repository, two parallel Maven builds failed with "package com.google.protobuf does not exist".
  A filled repository had hidden it. `bin/build` is therefore parallel only offline, and downloads serially, under a lock. The static
  checks use one thread for the same reason.
- **Ports of the journal's tests.** Their range depended on the process id modulo 5. Each port is now locked with a UDP socket, as in
  `PortReservation`. Found by reading.
- **Ports of clusters.** Each reserved two of the 57 blocks, although only one with network faults needs the second. Found by reading.
- Two tests had races: see [bugs/test-races.md](bugs/test-races.md).
