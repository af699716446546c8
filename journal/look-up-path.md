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

## Attempts

6,000 look-ups a second without the cache, 16 nodes, on 11 cores. Three alternating runs; the first two windows of 7 s after
a warm-up of 15 s, which is too short for the compiler to finish.

| Variant | Coordinators, cores: first window | Second window | p99, ms: first window | Second window |
|---|---|---|---|---|
| Two timers for each query, thread pools sized for 32 cores | 6.0, 5.6, 6.2 | 6.9, 7.5, 7.3 | 67, 30, 54 | 61, 46, 57 |
| Timers armed in batches (3900d70) | 5.5, 5.3, 5.2 | 6.9, 7.2, 6.4 | 15, 12, 14 | 38, 65, 35 |
| The same, with `-XX:ActiveProcessorCount=4` | 4.5, 4.8, 4.7 | 5.2, 5.1, 5.3 | 37, 13, 15 | 43, 21, 19 |

Batched timers save 5 to 12% by medians. Smaller thread pools save another 11 to 25% where coordinators share a machine with
nodes. Pruning through a binary tree (58aa16e) tests about 17 bounds instead of 180; it was not measured by itself.

## What remains

A look-up resumes its session's thread three times (request, barrier, reply), and wakes an I/O thread for each of its two
writes. Running cached look-ups on the I/O threads would remove most of that, at the price of a second, asynchronous
statement path. It was not built.
