# Checking release 0.4.0

An independent tester (a model) ran these checks on 20 shared cores, at load averages of 40 to 160. They found no loss and no wrong answer.
So the durations say nothing about speed.

## The long tests

These are the classes that `tests/runner/long-tests.txt` does not list. They ran on 88737c9f, three at a time, with `-Dyardmaster.scale=0.1`.
49 classes ran to their end, with their short tests: 371 tests passed, 1 failed, and 29 were skipped or failed as expected.
They include those of loads, recovery, Flink, Routine Load, repair, heap exhaustion and the console, and `StoppedUpgradeTest` from 0.1.0.

| Class | Result |
|---|---|
| `SlowUpdateTest` | The one failure; see below. |
| `ViewPropertyTest` | Stopped after ten minutes, at shape 25 of 34. Shapes 9 and 10 had failed, and their messages were lost with the process. Both passed on the same product classes with the fixture of "Combine only lookups of one class in ViewFixture", and so did shapes 25 to 34. |
| `CacheDifferentialTest` | Both long tests passed, with 10 rounds each. The full run of a million answers has 420. The class was stopped after ten minutes, in its short tests. |
| `GeneratedQueryTest`, `MixedExpressionTest` | Passed with 2,000 and 5,000 queries instead of 100,000. |
| `DistributedTpchTest` | Passed later, and is not in the counts above. |
| `HeatPlacementTest`, both `RandomPlanTest`s | Not finished. |
| `RepairProgressTest`, `MutatedQueryTest`, `TpchTest`, `SqlLogicCorpusTest` | Not run, for lack of time. |
| `PlannerBenchmarkTest`, `ViewBenchmarkTest`, `ScanBenchmarkTest` | Not run: they are benchmarks. |

### A slow UPDATE that committed

`conflictsWithLoadsThatChangeItsRows` expects a conflict, but the statement committed in two of three runs. A lost update would have looked alike, so the rows were listed.
Each row that was loaded before the commit had been incremented once, and the one after it had not, which is a correct serial order.

The statement runs its query three times. The result cache answered the third run at once, so that it could fit between two loads.
With `enable_result_cache = false` that run is as slow as the others, and the statement conflicts. The tests of slow updates now set that, and their assertions are unchanged.

Two of three runs then passed. In the other, at a load average above 100, the three attempts outlasted the client's timeout of 120 s. So the class stays out of `long-tests.txt`.
`updatesSlowPartitionBesideLoadsOfOtherKeys`, an expected failure that shares the statement, was not run again.

## The simulator

| Commit | Seeds | Result |
|---|---|---|
| 88737c9f | 500 from 800,000 | No violation |
| 76526f7e | 1,500 each from 800,500, 1,200,000 and 2,200,000 | No violation |

That is 5,000 of the 100,000 seeds that were planned. A batch of 500 took one to five minutes on six threads.

## The release archive

It was built from 023e73ad, and unpacked outside any checkout. The steps were those of the manual, on loopback addresses, as root and without systemd.

| Step | Result |
|---|---|
| Bootstrap and start three voters and three nodes, with the three secret files | Ready. |
| `CREATE TABLE` at once after `ADD BACKEND` | Refused once, with two live backends. The manual now says to wait for `SHOW BACKENDS`. |
| Load 100,000 rows, repeat the label on a second coordinator, and query a third | Stored once, with the file's counts and sums. |
| `CREATE INDEX`, and a transaction, through the `mysql` client | Passed. |
| `export`, one more load, the loss of all journals, and `adopt --recover` | All rows and the exported label were kept. The later load was reported as `LOST_LABELS`. |
| `settings` | Both formats equal the archive's files. |
| Relative links and their anchors | All 462 resolve. |
| `THIRD-PARTY.txt` | Its 89 libraries match the archive's 90 third-party jars; one library has two. It names licences, but has no texts, and 52 jars contain none. Among those are Protocol Buffers, ANTLR, Janino and RE2/J, under BSD licences, and MariaDB Connector/J. |

## A fresh clone

On 7eabe01d, with a filled Maven repository, `bin/yardmaster benchmark production --scale 0.02` built the project and exited with 0.
No load or query failed, and 955 answers were verified. Its report said `"sustained": false`, at a load average of about 140. `bin/yardmaster demo` then passed too.

## The soak

**No run lasted the intended hour, and level memory is not shown.** Both had production traffic of every kind on three coordinators with heaps of 2 GiB and three nodes, truncated their partitions every two minutes, and had no faults.

| Build | Traffic | Result |
|---|---|---|
| fac44a18 | 3 MB/s and 45 queries a second | It stopped after 39 minutes, when another test filled the disk. Its 29,690 loads and 102,175 queries had no refusal, but their answers were never checked. |
| d95b22d6 | Twice that, for 18 minutes | No request failed, and all 100,764 answers were verified. Loads took 15 / 176 ms, and queries 5 / 43. |

In the second run, threads and descriptors were level from its middle on. The heaps after a collection were 118 to 132 MiB in its first eighth, 228 to 232 in its fourth and 271 to 301 in its last, so they were still growing by about 7 MiB a minute.
The result cache was below its limit, and grew like that in [earlier soaks](soak.md), but its share was not recorded. The highest rowset count stayed at 192 or 193.

[A real power loss](many-machines.md#power-loss-under-large-and-two-phase-loads) lost nothing.

## Seeds that did not finish

The 1,000 seeds from 2,300,000 were stopped after 200 s on 16 threads: the old generation of 1 GiB was full, and two thirds of the time went into full collections. Those from 2,100,000 had stalled similarly on an earlier build.
Neither batch has a verdict. With the 2,000 seeds that passed on c925de93, this release has had about 7,000 of the intended 100,000.
