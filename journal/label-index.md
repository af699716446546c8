# A label index that never pauses replay

## Problem

Labels are kept forever: 2.1 billion a year at the customer's rate. They live in RocksDB, outside the immutable image, and
that causes two inconsistencies.

1. A reader can find a label whose commit is not yet in its image. The transaction is then absent from the image's
   unfinished set, which looks exactly like "visible". A retry would be told `FINISHED` too early.
2. A snapshot needs the index at the image's journal index. A RocksDB checkpoint flushes the memory table, and taking it
   on the apply thread would stall every load for that long.

## Options

| Option | Verdict |
|---|---|
| Write the index again at `Visible` | Doubles the writes, and does nothing for snapshots. |
| A RocksDB snapshot per image | Native handles would need reference counts on every image. A checkpoint cannot be taken *at* a snapshot either. |
| Buffer writes in the heap during a checkpoint | A second look-up path, and memory that depends on disk speed. |
| **Stamp each value with the journal index that wrote it** | Chosen. |

A view at index `i` ignores later values. That solves 1 directly. It solves 2 because a checkpoint may now be taken any
time *after* the image: when the entries are replayed over it, each sees only what preceded it. `RandomJournalTest` restores
an image from entry 500 with an index from entry 2,000, and requires the same outcome for every record.

A value has more than one version only when a label is reused after an aborted pre-commit.

The index has no write-ahead log. The Raft log already is one, so a restart restores the last checkpoint by hard links and
replays.

## Bytes for each label

At 20,000 loads a minute, a year has 10.5 billion labels. `LabelSizeBenchmark` replays a million loads with random UUIDs as labels, and measures the checkpoint, which includes the transactions' records. One run each, on a shared machine:

| Option | One label in a transaction | Four | µs to find a label |
|---|---|---|---|
| LZ4, blocks of 4 KiB | 168.5 | 93.3 | 17, 16 |
| Zstandard, 4 KiB | 124.5 | 72.3 | 17, 18 |
| **Zstandard, 16 KiB** | 117.3 | 68.0 | 17, 15 |
| Zstandard, 64 KiB | 116.9 | 67.8 | 18, 16 |
| 16 KiB, and no copy of the label in its own value | 112.3 | not run | 13 |
| And none in the transaction's record | 83.4 | not run | 14 |

We had expected the copy in the value to be a quarter of the size, but the compressor already finds it in the key. Five bytes do not justify a second format. The copy in the transaction's record is what listings show for a transaction id, so it stays.
The chosen row changes no format, because each table file names its compression, and old files shrink as they are compacted. The jars of release 0.3.0 verified and read a checkpoint of 100,000 keys that was written with these options.

A year then takes 0.7 to 1.2 TB instead of 1.0 to 1.8. A UUID and an attempt id alone are 23 random bytes, so no encoding gains more than another factor of two or three. The look-ups hit the block cache; those in an index far larger than it are not measured.
