# What dashboards cost the coordinators

## Problem

On [many machines](many-machines.md), the coordinators' CPU is the first limit of the target. Two profiles of commit 205645f4 show where it goes. The small one has three coordinators on 12 cores, with 15 MB/s,
80 BI and 800 selective queries a second, on 4 million rows of which 15,000 change each second. The large one has 12 coordinators and 1,008 nodes at half of the target, and was overloaded.

| Share of the coordinators' samples | Small | Large |
|---|---|---|
| The JIT compilers, in the second minute | 25% | 17% |
| Merging the runs of views | 11% | 10.5% |
| Advancing keyed views | 11% | 4.7% |
| Answering routed queries, with their advances | 11% | 6.1% |
| Other queries, on their connections' threads | 8% | 2.2% |
| Raft's threads, mostly for read barriers | 8% | Not counted |
| The garbage collector | 3% | 5.7% |

## Changes

Each figure is CPU time from one run of a single-threaded program on a **heavily shared** machine, where repeats differ by a third.

| Change | Measured on | Before | After |
|---|---|---|---|
| `RunMerger` merges the runs' rows in one pass (`RankOrder`), adds integer measures itself, and no longer sorts its result again | One merge of 800,000, 100,000 and 12,000 rows: three integer keys; a string key; top rows | 150; 224; 473 ms | 59; 120; 169 ms |
| A run is merged at a size ratio of 2, and the base at 4, instead of 8 | Rewrites of each changed row, in a simulation with 100,000; 1,000,000 rows | 13.9; 21.0 | 9.1; 11.9 |
| Both together | Compactions for each changed row of those three views | 4.2; 2.9; 5.1 µs | 1.1; 2.2; 1.8 µs |
| An arrangement stores a row's columns together (`PackedRows`), and a source is one batch | The latest of 5 rows of a key, among 20 million in 31 partitions, for 1,000 keys; for 10 | 13; 38 µs a key | 7 to 9; 18 to 25 |
| A run's keys are sought in loops over all its segments (`RowCollector`) | The same | 7 to 9; 18 to 25 | 6 to 8; 9 to 12 |
| The evaluation after a change reuses the rows and subplans of the one before it | Reads of each source, by construction | 2 | 1 |

Not timed by themselves: a radix sort for the dictionaries of a change, no second hashing of one aggregate's groups, one comparison that rejects most candidates of a substring search, and a
cached statistic of stalls, which the leader had computed for each read barrier (0.4% of the small profile).

The rows of an arrangement are in the order of their hashes, so a minimum for each block of 64 had saved nothing, and cost two more cache misses for each column. They now take 7% less memory.

### Size ratios

Simulated for changes of 300 rows to a view of a million. The excess rows are those beyond the base, which a query of all groups also reads.

| Ratio of small runs, large runs and the base | Rewrites of a row | Runs | Excess rows |
|---|---|---|---|
| 8, 8, 8 | 21.0 | 3.5 | 6% |
| 4, 4, 4 | 14.9 | 4.2 | 13% |
| **2, 2, 4** | 11.9 | 4.9 | 13% |
| 1, 1, 4 | 10.2 | 5.8 | 13% |
| 1, 1, 1 | 8.1 | 6.7 | 50% |

The target has 25 BI queries for each 1,000 changed rows, and each of them searches every run, so the lowest ratios were not taken.

### One query group for keyed views

[With six coordinators](query-owners.md#three-against-six-coordinators), four held the arrangements, because the balancer moved keyed panels one by one. All queries with a keyed view over one table now have one
query group. So two coordinators hold its arrangements, however many there are, and only the tables' other panels and other tables move apart. The price is that one table's keyed views cannot use more than two coordinators.
Dividing them needs arrangements that are sharded by the key's hash, and a query that merges the shards' partial answers at the same versions. That was not built, and six coordinators were not timed again.

## The compiler

The guess was that a few methods are compiled again and again. A log of the first 45 s has 5,514 optimized compilations of 4,451 methods, 735 uncommon traps and no full code cache.
The time goes into inlining: the two methods that cast a literal to DATETIME, which call the JDK's parser, took a tenth of the small profile's compilation samples.

Pairs of clusters with one coordinator ran side by side for three minutes, each pair once, on 12 cores of a shared machine. CPU seconds, with the default options in parentheses:

| Options | The compilers, in all | Other threads, in all | Other threads, in 25 s near the end |
|---|---|---|---|
| `InlineSmallCode=1000`, `MaxInlineLevel=9` | 73 (105) | 214 (214) | 33.2 (31.9) |
| The same with `FreqInlineSize=150` and `MaxTenuringThreshold=2` | 63 (108) | 222 (222) | 36.8 (36.3) |

**The options were not adopted.** They save 30 to 45 s once, and the compiled code then seems 1 to 4% slower. For a coordinator with five busy cores, that loss exceeds the saving within 15 minutes.
With the defaults, the compilers take 0.9 cores for the first 80 s, and under 0.2 after 160 s, so a benchmark's warm-up should be that long.

## Results

One coordinator with 10 MB/s of mixed loads, 80 BI and 500 selective queries a second, and 10,000 changed rows a second among 3 million. Commit 205645f4 and the same with only these changes ran alternately, twice each,
on a shared machine with a load average of 50 to 60. Each run verified 45,325 answers without a violation. CPU seconds in 25 s, after a warm-up of 65 s:

| Work | Before | After |
|---|---|---|
| Compactions of views | 3.9, 3.4 | 1.5, 1.3 |
| Adding changes to views, with their small merges | 3.4, 3.7 | 1.7, 1.6 |
| Advancing keyed views | 5.7, 5.4 | 4.6, 4.5 |
| Statements, with the advances that they run | 14.0, 13.5 | 12.6, 12.6 |
| Parsing loads, which is unchanged | 2.5, 2.4 | 2.5, 2.1 |
| **All threads but the compilers** | **40.7, 39.4** | **35.0, 33.6** |
| BI queries, p50 / p99 in ms | 6 / 60, 5 / 42 | 8 / 83, 6 / 52 |

**The aim was to halve the CPU time, and it fell by 14%.** Merges cost under half, but keyed views only 19% less: at this size their reads are a minority of their work, beside joins and the outer views.
Latency was higher in both later runs. The machine's load may explain that, since one pair of runs with three coordinators, on 12 reserved cores and with most of the changes, had 11 / 141 before and 8 / 97 after.
[On an idle machine](comparison-0.3.0.md#bi-queries), and with the other changes to the cache, the latency is lower.

## What remains

- **Both owners maintain every view.** A standby that keeps only deltas or arrangements would halve the maintenance, but answers late after a failover.
- **Queries have a flat profile.** A selective query takes about 1 ms over all threads, and the largest items are system calls and wake-ups.
- **Each keyed view reads the changed keys for itself,** although several read the same rows.
- **Substring searches** still read every distinct string: 2% of the large profile.
- **The collector** mostly copies large arrays that survive. `MaxTenuringThreshold=2` doubled its time in the small run, which has few of them, and was not tried on the large one.
