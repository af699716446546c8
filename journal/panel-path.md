# The cost of a cached panel

## Problem

G14 asks for 20,000 panels a second on a VM that 300 nodes share. 5,000 took 9.8 coordinator cores, although
[a view's answer](views.md) had seemed to cost tens of microseconds.

## Roofline

An estimate for the benchmark's average panel, which reads four partitions of a table with a million rows today:

| Work | Microseconds |
|---|---|
| One read and one write of a socket ([measured](look-up-path.md#the-roofline)) | 21 |
| A hit in the plan cache, and deriving the view (measured in a loop) | 14 |
| 16,000 stored values at 1 ns; three quarters are for the one distinct count among 16 panels | 16 |
| 175 seeks at 50 ns, and 170 result values at 10 ns | 11 |

That is about 60 microseconds, or 1.2 cores for the goal.

## Profile before

One coordinator at 1,000 panels a second, on a busy 8-core VM, took 1,180 microseconds and allocated 525 KB for each.

| Share of the CPU | Work |
|---|---|
| 26% | Each partition's answer. Most of it hashes the rows of several runs into tables that grow step by step. |
| 18% | Distinct counts |
| 9% | The final aggregate, which hashes the answers again |
| 4% | Sorting 2,000 groups for a top 10: the engine's sorter has no bound during its first batch |
| 1% | Advancing entries |

The guesses had been thread hand-offs, admission and the entries' locks. Admission and locks hardly showed.

## Changes

Microseconds and allocated KB for one to seven partitions: a million rows with 130 loads of changes, and 50,000 in each of the others.
Filter values follow Zipf's law. The builds alternated in one process; each figure is the median of 11 rounds of thread CPU time. The same
build differed by up to 13% between processes.

| After the change | Statuses of a hub | Hubs of a customer | Top customers | Distinct customers | Advance two entries by 70 rows |
|---|---|---|---|---|---|
| None (94e6ffb) | 14, 15 | 177, 102 | 788, 1,320 | 3,230, 861 | 413, 1,251 |
| One pass over all partitions (61d7ae6) | 9, 7 | 147, 19 | **198, 190** | **1,461, 376** | 410, 1,249 |
| One unaligned load for a packed value (bc0a518) | 9, 7 | 128, 20 | 156, 190 | 1,246, 376 | 435, 1,249 |
| Stored ends of the first key, a search without branches, marks for distinct values (abf7703) | 8, 7 | **76, 19** | 162, 190 | 1,167, 377 | 334, 1,250 |
| Merges size their tables once (also abf7703) | 8, 8 | 71, 20 | 172, 190 | 1,149, 377 | 334, **791** |

*One pass* treats partitions like the panes of a window: their runs are just more runs. `KeyNumbering` numbers the groups of all of
them in a table of the final size, and sums go from the packed columns into one array for each measure. A bound that each run stores
excludes overflow in advance. The groups are then unique, so the final aggregate is skipped, and a heap selects the top rows.

Smaller changes, from profiles of 94e6ffb and 8ddce57 that ran side by side, for the average panel:

| Change | Microseconds | KB |
|---|---|---|
| No final aggregate, and one answer below a join (61d7ae6, 37754bc) | 62 to 8 | 98 to 6 |
| A heap before the top-N's sorter (61d7ae6) | 56 to 4 | 13 to 1 |
| Interned view definitions (1ece4fa). Hashing and comparing the key costs more than expected. | 21 to 13 | 7 to 0 |
| No fragment is encoded unless it is sent (82d26dd) | 6 to 0 | 3 to 0 |
| Integers are written without strings (97d1f35) | 12 to 12 | 13 to 6 |
| The whole coordinator, in three windows of 20 s at 615 panels a second | 1,030, 1,250, 1,150 to 800, 1,010, 870 | 450 to 142 |

At that rate every thread wakes for each panel, with cold caches, so these times are about twice those of a busy coordinator.
A sweep now walks the entries once instead of four times (3bc48de); sweeps took 3% of the CPU before, and the gain was not measured.

## Result

`--profile customer --data large --scenario panels` at 778d9be, which lacks interning, lazy encoding and the single sweep. One 32-core VM,
one run of 30 s at each rate, without a violation or an undecided answer. Times are p50 / p99 in ms.

| Panels a second | Panels | Loads | Cores: coordinators, nodes, driver |
|---|---|---|---|
| 5,000 | 2 / 13 | 16 / 60 | 6.5, 3.8, 2.1 |
| 10,000 | 3 / 17 | 20 / 74 | 9.9, 3.6, 3.3 |
| **20,000** | 6 / 40 | 34 / 130 | 14.2, 3.8, 4.5 |

The highest rowset count stayed between 21 and 33, but runs so short do not count as sustained: the nodes merged 92 to 94% of the rowsets.

One more panel costs 430 microseconds, seven times the roofline. At 20,000 the coordinators spend 12% on distinct counts, 18% on other reads
of runs, about a third on lexing, planning, view lookups and encoding, 11% on Raft traffic that is mostly read barriers, and 7% on MySQL I/O.
No method has more than 6%.

The driver keeps every answer until the run ends, so it now packs rankings, at 12 bytes a group instead of 32 (7f82344). By arithmetic it
needs about 500 bytes a panel, or 6 GB for ten minutes at the goal. It checked 620,000 answers in about 10 s.

## Rejected

| Option | Verdict |
|---|---|
| Share whole answers between equal plans at equal versions (05794a9, removed in bf348a4) | At G14's 100 panels for each load and coordinator, 27 to 32% hit. Side by side, it saved 14, 6 and 12% of the CPU. But stored plans and answers survive young collections, whose pauses rose from 174 to 491 ms a minute, and loads see those. The main job has under 2 panels for each load and coordinator, and would hardly ever hit. Many viewers of one dashboard would gain more. |
| Keep the merged state of unchanged partitions | One for each date range would multiply the memory, and today's partition has more than half of the stored rows. Not built. |
| Bitmaps for distinct counts | At most 9% of the CPU, for a second layout that is larger than the rows of a sparse partition. Not built. |
| Read barriers at least 1 ms apart | It would slow clients with few closed-loop connections, and [gained nothing for look-ups](look-up-path.md) at 2 ms. Not built. |

## A changed row

In the main job on large data (94e6ffb, 2.9 coordinator cores), the three coordinators together spent 0.09 cores on the `deltas` threads, 0.17 on
advances and 0.04 on compactions. That is about 65 microseconds for each of 4,700 changed rows a second, or 3 for each entry that it changes.
An advance's profile is flat. Merging sorted runs without decoding them might halve it, which is a tenth of a core, and was not built.

## One coordinator against three

c8b77d1 on large data with `--coordinator-cores 4`, seed 7103, 60 s of warm-up and 12 s for each rate. Both runs reached their time limit before any higher rate.

| Coordinators | Panels sent a second | Answered | Panel p99, ms | Load p99 |
|---|---|---|---|---|
| 1 | 3,000; 5,000 | 2,996; 4,148 | 52; 2,522 | 62; 1,077 |
| 3 | 9,000; 15,000 | 9,049; 14,432 | 607; 683 | 212; 328 |

A lone coordinator also handles every load, which may explain a ratio above three. Panels that saturate it delay those loads.
