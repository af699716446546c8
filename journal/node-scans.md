# Folding runs in the node's scans

## Problem

UNIQUE and AGGREGATE tablets are folded when they are read. The goal is 5 million rows per CPU second over 20 rowsets,
in a 128 MiB heap and with only the C1 compiler, which is how 300 nodes share a machine. The first version did 2 million.

## Steps

`SpeedBenchmark` on a 32-core VM: 20 rowsets of 100,000 rows, a filtered group-by. Ranges cover all repetitions,
including the first, cold one. The last row ran on another VM of that size beside other work, so it is the least
comparable.

| Version | UNIQUE, million rows/s | AGGREGATE | Look-up, ms | 50-row UNIQUE tablet, µs |
|---|---|---|---|---|
| Tournament tree, row by row (`38a1a7e`) | 1.8-2.7 | 1.9-2.9 | 5.7-8.4 | 14.9-18.3 |
| Chunks (`4795b27`) and cached block keys (`f48d0c4`) | 1.1-1.4 | 1.8-2.3 | 1.8-3.4 | 11.6-14.3 |
| Tournament tree, one run per rowset (`d0a8524` alone) | 2.9-4.3 | 2.9-4.4 | 1.8-3.4 | 13.3-17.7 |
| The same with a young generation of 32 MiB, not 8 | 3.3-5.6 | 2.9-4.9 | 1.6-3.2 | 12.4-17.4 |
| All of these, with chunks, and the leak fixed (`ae9b359`) | 5.0-6.2 | 5.7-6.8 | 0.9-2.5 | 11.6-15.1 |

**The first guess was only part of the cause.** The profile showed cache misses in the tree's per-row copying: 20 runs
of 6 columns are 120 sequential streams. So the tree was replaced. `ChunkReader` takes about 2,000 rows up to a common
key from all runs, finds equal keys by hashing, and folds one column at a time; only compaction sorts the result. That
gained nothing at first, because the 20 rowsets were 100 runs. A large write is sorted 2 MiB at a time, and only rowsets
of more than eight runs were rewritten. A hundred blocks overflowed the merge buffer, so each was read five times. Now
the compactor rewrites every rowset of several runs.

**UNIQUE even became slower, which was a leak.** The row carried from one chunk to the next referred lazily to its
chunk, and that to the previous carried row. The model test passed, since its tablets fit any heap; the benchmark's node
first slowed down and then ran out of memory. `foldsMoreRowsThanFitTheHeap` now scans in a heap smaller than its data.

**Seeks need no stored index.** A binary search reads the last key of the blocks that it visits. Doing so for every
look-up was two thirds of its cost, so the keys stay in memory once read.

## What is still slow

A 50-row tablet costs 9 µs without a fold, and 12 µs on average if half of the tablets need one, against a goal of
10 µs. The profile is flat: a system call, pointer chasing and interface calls that C1 does not inline. With C2 the best
repetitions took 5 and 7 µs, but the first ones 13 to 31 µs, since every process compiles for seconds. Reading through a memory mapping would
remove the system call. It was not tried, because a mapped segment cannot be freed at a known time without more
machinery, and a read error would become a signal.

With the order of equal keys at a chunk's boundary deliberately broken, the model test fails on its first UNIQUE and
its first AGGREGATE seed.
