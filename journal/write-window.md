# From encoded rows to the replicas

## Problem

The writer was tuned for loads of a few KB on loopback. A large load sent one chunk of 1 to 4 MiB for each round trip, so 50 ms on the nodes' replies cut it from 58 to 12 MB/s.
It waited for any live node that was four chunks behind: with one node paused for 900 ms of every 920, 40 MB took 12 to 36 s, or timed out. And 32 MiB bounded the writes that
third replicas still needed after their commits. One slow node filled that, and then the healthy nodes lost their writes too.

All figures are from a 32-core machine that others shared, with 40 to 200 runnable threads. Only CPU times and large factors count.

## Design

| Bound | Size | Why |
|---|---|---|
| A request | 4 MiB | `BatchSplitter` cuts a larger batch without decoding it, so callers need no limit. |
| A connection | 16 MiB unanswered | The node's default `max_inflight_bytes`. Transactions take turns. What waits here has no timeout that would send it twice, and can be discarded. |
| A stream's majority | 32 MiB or 1 s behind | 100 ms at 300 MB/s. The delay bound keeps overloaded nodes from running into the chunk's timeout. |
| A stream's slowest replica | 64 MiB behind | See below. |
| All streams; all committed loads | A sixteenth of the heap each | Not taken from `loads`: that is full exactly when third replicas lag, and each lost write becomes a clone. The oldest committed load is evicted first, which is the slowest node's. |

A node applies the writes of one connection on one thread, so large writes have a second connection, and small loads do not queue behind them.

Requests can overtake each other after a reconnection (O3). Replies are therefore handled in the order of the requests. After a lost reply, or a `SEQUENCE_GAP` of a request that was
not the first in flight, all unacknowledged items are sent again. That wastes up to a window, which is simpler than tracking single items, and rare on TCP.

## When to leave a slow node behind

A replica that misses a large load must clone it at 50 MB/s, and the tablet has no spare copy meanwhile. So neither extreme works.

| Rule | Verdict |
|---|---|
| Wait for every live node | The problem above. |
| Drop a node once it is a window behind | A long load would always drop the slowest of three healthy nodes, even at 95% of their speed. |
| Count the time in which the window is full | The same, whenever the parser is faster than the nodes. |
| **Count the time in which the majority has nothing to write** | Chosen. The node is dropped once that time exceeds the other time by 2 s, which takes a pause of 2 s or less than half of the others' speed. |

A full window opens again only at half of its size. Otherwise the slow node would release one chunk at a time, and on a link with latency the majority would always seem busy.
The last three rows were decided on paper; `WriteWindowTest` checks the chosen one.

`Publisher` handed a replica to repair 600 ms after the commit, so a late write was also cloned. A voter that the visible version does not need now gets 5 s.
`NodeCommands.TIMEOUT` stays at 3 s: commands have their own connection, and no run showed a reason to change it.

## Results

In virtual time (`WriteWindowTest`), which isolates the writer:

| Case | Before | After |
|---|---|---|
| 150 chunks of 1 MiB, replies after 50 ms | 7.5 s | Under 1 s |
| 400 MiB, nodes of 200, 200 and 4 MiB/s | 97 s | Under 5 s |

On processes: one CSV load of 18 columns, 8 buckets and four nodes, in MB/s, one run each. The first column ran under the most foreign load.

| | Before, 200 MB | The window alone, 200 MB | With the byte parser on one thread, 1.5 GB | With parallel parsing and larger chunks, 1.5 GB |
|---|---|---|---|---|
| Healthy nodes | 16 | 56 | 109 | 188 |
| 50 ms on every reply | 13 | 42 | 106 | 163 |
| One node nearly stopped | | 41 | 126 | 144 |
| The same, 40 MB | 12.0 s | 1.0 s | 0.8 s | 0.7 s |

**The goal of 300 MB/s is not shown.** In the last column each node got three quarters of the rows and used 1.06 cores, about what the one thread of its connection can do.
If that is the limit, the next step is to spread a stream's tablets over several connections to each node. It was not separated from the foreign load.

## Serializing for three replicas

Each frame was serialized into an array and copied into the socket's buffer. CPU time for three replicas, in µs a row, with the rows in the processor's cache:

| Columns, rows in an item | Array, then copy | **Straight into the buffer** | Once into an array, then three copies |
|---|---|---|---|
| 18, 100 | 0.09 | 0.03 | 0.04 |
| 18, 2,000 | 0.13 | 0.02 | 0.06 |
| 150, 13 | 2.2 | 1.7 | 0.8 |
| 150, 100 | 1.0 | 0.5 | 0.6 |
| 150, 300 | 2.8 | 0.9 | 1.2 |

Wrong guess: serializing once was expected to win. It does only for items of a few rows, and would need a second kind of storage call. [It was built later](write-cpu.md#changes). In a real stream the
`rpc-commands` threads take 0.5 µs a row, a third of it in the kernel: the rows are no longer cached, and a copy from memory took 0.3 ms a MB. One native buffer that all replicas
share would save two copies, but the kernel would then read uncached memory instead. That was not built.
Netty zeroes a new buffer for each frame above 1 MiB, which is 3% of a profile. Serializing into pooled pieces of 256 KiB avoids that, but took as long for 18 columns and a quarter longer for 150.

## What a row costs a node

One node, a DUPLICATE table with random keys, unlimited compaction rates; process CPU time until compaction has ended, in µs a row, the median of three runs:

| Columns | Rows in a rowset | One item | Sorted by the sender | Eight items |
|---|---|---|---|---|
| 18 | 100 | 10 | | |
| 18 | 1,000 | 5.3 | 4.5 | 7.8 |
| 150 | 12 | 115 | | |
| 150 | 100 | 51 | | |
| 150 | 800 | 28 | 36 | 74 |

**Rows in an item matter, and their order does not.** A node makes each item a sorted run, pays for each column of each run, and rewrites a rowset that has several.
So a group should be one chunk, and a stream's chunks as large as memory allows. Sorting on the coordinator is not used; why it was slower for wide rows is unexplained.

## Guarantees of the new shares

`write_windows` and `lagging_writes` first had guarantees of 1% and 2% of the heap. That shrank the shared remainder, and with it the longest statement that a coordinator can parse, by 8%;
`ParseTreeMemoryTest` caught it. Taking them from the loads' guarantee broke that share's own test. Both only make a load faster, so they now have 0% and 1%.
