# What we assumed of SOFAJRaft, RocksDB and Netty

## Problem

The simulator replaces all three with models, and killing a process keeps the page cache. So no test showed what a power loss
leaves on a disk, or what a vanished machine leaves in a socket. `consensus`, `rpc` and the label index were read against the
source of SOFAJRaft 1.4.1. RocksDB's recovery modes were checked by experiment on its files. Of Netty 4.2.21, only parts of
the channel, pipeline and event loop were read.

## Wrong assumptions

"Reproduced" means that the test failed before the fix. The others come from reading.

| We assumed | In fact | Consequence | Fix | Test |
|---|---|---|---|---|
| `TolerateCorruptedTailRecords` tolerates any torn last write. | It tolerates a record that is cut short. One with an unwritten page fails its checksum. | After a power loss under load, every voter could set its log aside as damaged. The cluster then waited for `force-recovery`, which would lose everything since the snapshots. | `TornWriteDetector` | `PowerLossTest`, reproduced |
| Truncating a log's suffix is atomic. | The entries go in one write, and the copies of their configurations in another. | A crash in between counted as damage. | The next start finishes the truncation. | `PowerLossTest`, reproduced |
| Entries below the log's first index are gone. | The index is fsynced; the deletion runs later and is not. | A restored entry that conflicts with an installed snapshot hid all later entries from the inspection. | The scan starts at the first index. | `PowerLossTest` |
| The library makes its directories and a copied snapshot durable. | It fsyncs no parent of `log/` or `snapshots/` and no subdirectory of a copy, and ignores a failed fsync of a copied file. | ext4 hides the first two, but POSIX does not. | We fsync them. | None |
| A virtual thread starts promptly. | It queues behind every runnable client session, and nothing preempts those. | Votes and connection attempts starved under overload: no master. | Platform threads | `ElectionTest`, reproduced |
| A short `synchronized` block is cheap. | A platform thread that queues for it behind virtual threads waits until each has had a carrier. | In a profile of a burst of 5,000 loads, the read barrier's loop blocked 11 times for about 60 ms. | Only a batch's first caller takes the lock. | Not profiled again |
| An election fits the candidate's timer of 300-500 ms. | The timer starts before the candidate's own fsync, and the vote needed six in a row. | With slow votes, 105 elections in 40 s and no winner. | [failover-time.md](failover-time.md) | `ElectionTest`, reproduced |
| `TCP_USER_TIMEOUT` finds a vanished peer. | Only while data is unacknowledged. | A replicator that only waited for replies was stuck until the first keep-alive probe, after 30 s. An accepted connection kept its partial frame for two hours. | Probes at a third of the timeout, on both ends | `SocketsTest` reads the options; no packets are dropped |

### Telling a torn write from damage

| Option | Verdict |
|---|---|
| Strict recovery, as before | Calls a torn write damage, on all voters at once. |
| Point-in-time recovery, RocksDB's default | A flipped bit silently drops every later entry. A single voter would then serve old metadata. |
| Parse the write-ahead log ourselves | Exact, but a second implementation of RocksDB's format. |
| **Torn if the file has a zeroed sector, and skipping corrupt records recovers nothing more than stopping at the first** | Chosen. It uses only RocksDB's own readers. |

It errs in two ways. RocksDB skips to the next 32 KiB block, so damage in the last block passes for a torn write if the file also
has a zeroed sector. The watermark, or after a reboot the other voters, then still reveal the loss. And a file system that exposes
old contents instead of zeros, such as ext4 with `data=writeback`, makes a torn write count as damage.

## Assumptions that held

- Log appends, suffix truncations and the first index are written with `sync`. A follower replies after the write, and a leader
  counts itself only then. The answer to a probe, which may cover entries that are only in memory, commits nothing.
- A snapshot's file table is fsynced and renamed, then its directory is renamed and the parent fsynced. Only then is the old
  snapshot deleted and the log truncated, and only up to that old snapshot.
- A snapshot ahead of the local log is handled at start. A leader can take one, since it may apply what only followers have synced.
- A vote is stored before it is requested or granted.
- The label index is never read after a restart: it is rebuilt from the snapshot's checkpoint. A read error in it stops the
  process, and does not become a refused record on one member.
- Every RocksDB iterator, batch, checkpoint and options object of ours is closed, and a lock keeps readers off a closed handle.
- `SimpleChannelInboundHandler` releases every inbound frame, and parsers copy what they keep. Senders stop at Netty's
  writability limit, and servers stop reading while replies or unanswered requests pile up.
- Netty releases a frame written to a closed channel, hands a replaced decoder's output to its replacement, and resumes reading
  after a channel has moved to another event loop.

## Left as it is

- A torn write to RocksDB's `MANIFEST` still counts as damage. That file changes only with a flush or compaction, and one
  voter recovers from the others.
- A checkpoint of the label index can be a few entries ahead of its snapshot. If `force-recovery` then discards exactly those
  entries, their labels look used.
- The Raft I/O thread takes the node's lock, which is held during the fsync of a new term.
- A connection to a dropped node stays open until the node stops.
