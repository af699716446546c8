# Loads wait for memory

**Problem.** A load that did not fit `max_load_memory` was refused at once. Flink cannot back off: it
keeps one chunked load open for each table and subtask until its checkpoint, and one `Fail` restarts
the job. An idle load kept its peak of about 3.7 MB, so a 2 GiB heap took about 100.

Waiting alone would deadlock. A checkpoint ends no load until all have taken their rows, so the
loads that hold the memory wait, through their sender, for those that need it.

## Design

| Rule | Why |
|---|---|
| A load reserves before it reads: for its whole body if that has a known length and can join a group, or else for one chunk. | It waits, or is refused, while it holds nothing and before anything is parsed. |
| When its sender stalls for 200 ms, a load writes its rows to the nodes and shrinks to what it holds. It keeps up to 1 MiB of rows while 70% of the budget is free, and 128 KiB otherwise. | Idle rows can take only 30% of the budget, so nothing has to wake an idle load later. |
| A load that has run for 2 s while others wait does the same. | A sender that never pauses would otherwise keep its memory until the checkpoint. |
| Growth in small steps stops at 70% of the budget. Up to 85%, only the queue grants memory, to admitted loads, and always enough for a whole chunk. | Many loads that each got part of a chunk would wait for each other. One with a whole chunk can always write it and shrink. |
| The rest is for reservations of at most 1 MiB. | Micro-batches do not queue behind large loads. |
| Memory for joining a group is given up once the queue has granted nothing for 1 s. | The load can stream instead. A queue that is long but moving is no reason to add versions. |
| A waiting load counts 64 KiB. | That bounds the queue within the memory tree. |
| An owner without memory answers a forward with `UNAVAILABLE`. | The load's own coordinator has reserved for it already, and commits it. |

A new load waits for `max_load_queue_delay`, and a two-phase or admitted one for `load_commit_timeout`.

The queue runs on the `ingest` loop and polls every 5 ms while it has waiters. A lock would make that
loop wait for virtual threads, and lookups and other shares release memory without telling it.

## Measurements

One coordinator with a 2 GiB heap, three nodes, 30 tables, chunked two-phase loads that all end
together. One run each, on a shared machine. Successful loads:

| Open loads | e6e3eecb | Now |
|---|---|---|
| 120 that send 1.5 MB at once | 102 | 120 |
| 200 that send 1.5 MB at once | 114 | 200 |
| 200 that send 14 KB every 50 ms, and so never stall | 116 | 200 |

## Not built

- **Spilling idle rows to local disk** would let a slow sender's load still share a version. Writing
  them to the nodes needs no new code path, and Flink's two-phase loads take their own version anyway.
- **Flushing an idle load from the waiter's thread** needs a lock around every load's state.

## Limits

- The stall listener ran under the lock that the connection's thread needs. It now runs outside it, because it blocks.
- INSERT ... SELECT waits for memory, but returns none while its query stalls.
- A forwarded load is decoded before the owner reserves for it; only the sender's reservation bounds that.
- The refusal after `max_load_queue_delay` in a partition's queue still follows the parsing, because only
  the rows tell the partitions. Memory was expected to run out first, but with heaps of 8 GiB it did not: 3,193 of
  4,672 refusals in one overloaded run were of this kind. Since then, [only the first such refusal in a second](full-scale-writes.md#changes) follows the parsing.
