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
