# One log for the node's state and data

## Problem

A node under the benchmark's highest rate receives about 64 rowsets a second, most with a few rows and many with none,
and must keep each for 600 s after it is compacted. That is 38,000 stale rowsets, in 80 MiB of disk and a heap of
128 MiB. The same code must hold ten times its heap. Every write and publish needs an fsync before its reply.

## Options

| Option | Why not |
|---|---|
| A file per rowset | 38,000 files of one 4 KiB block are 150 MiB, and each write syncs a file and a directory. |
| RocksDB | No faster in the transport measurements, and 74 MiB of preallocated disk when nearly empty. |
| A write-ahead log, flushed to data files | Two formats, and every row written once more, for data that is compacted within seconds. |
| **One log that holds both** | Chosen. An order is one write and one fsync, and an empty rowset costs under 40 bytes. |

The first and third were rejected on this arithmetic and not built.

## Decisions inside the log

**Stale rowsets live on disk.** A rowset is about 130 bytes of heap, which is harmless at 38,000. But the benchmark also
runs one hot table with unlimited compaction, where a node can publish 4,000 rowsets a second: 2.4 million stale ones,
or 300 MB. So a merge writes the list of its inputs as a block, and memory keeps one summary per merge. Such blocks
cannot move, which costs little, because they expire within the retention period anyway.

**A moved block has no log record.** The reclaimer copies live blocks out of a segment that is less than half used,
changes their addresses in memory, and deletes the segment only after the next checkpoint. Until then either copy
serves.

**Torn or damaged?** A bad checksum in the last record is normally taken for a torn write and dropped. If that record
was acknowledged, this silently loses a change, which T3 forbids. A commit marker would need a second fsync. Instead the
node stores the synced position in a memory-mapped file that it never syncs: no system call, exact after `kill -9`, and
at worst too low after a power loss. For that case the first entry of each group commit carries a flag, so any later
group proves that the bad entry had been synced. What remains ambiguous is damage to the very last group together with
a power loss. With the watermark check removed, `t3RefusesToStartIfTheLastAcknowledgedRecordIsDamaged` fails.

**Preallocation without a thread.** A segment grows by 128 KiB of zeros inside the commit that passes its end, so most
fsyncs change no metadata, and an empty node uses 0.13 MiB.

## Result

After ten minutes at 62 rowsets a second, four nodes used 64 to 65 MiB of disk each, 8 MiB of it preloaded data.
[The manual](../docs/storage-node.md) has the current figures.
