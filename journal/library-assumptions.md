# What we assumed of SOFAJRaft, RocksDB, Netty and the MySQL protocol

## Problem

The simulator replaces the three libraries with models, and killing a process keeps the page cache. So no test showed what a power loss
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
| The library makes its directories and a copied snapshot durable. | It fsyncs no parent of `log/` or `snapshots/` and no subdirectory of a copy, and ignores a failed fsync of a copied file. | ext4 hides the first two, but POSIX does not. | We fsync them. | `FileSyncTest` |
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
- The Raft I/O thread takes the node's lock, which is held during the fsync of a new term.
- A connection to a dropped node stays open until the node stops.

## The client ports

The MySQL codec had been reviewed only from memory. One script sent the same raw packets to MySQL 9.6.0 and to a coordinator, and
the responses were compared. The code was also read against the matching parts of Connector/J 9.7.0, MariaDB Connector/J 3.5.3,
mysql2 3.27.0, PyMySQL and go-sql-driver, and of Netty 4.2.21's HTTP codec and NIO transport. The sources of `netty-handler` were
not available, so the use of `SslHandler` is covered only by tests.

| We assumed | In fact | Consequence | Test |
|---|---|---|---|
| The collation in a handshake or `COM_CHANGE_USER` can be ignored. | It sets the encoding in both directions, except for `BLOB` parameters. | Wrong text; see [mysql-front-end.md](mysql-front-end.md#character-sets). | `PacketTest`, `CharacterSetTest` |
| `COM_RESET_CONNECTION` restores the handshake's multi-statement flag. | MySQL keeps what `COM_SET_OPTION` set. | A pool's reset enabled what the client had disabled. | `PacketTest` |
| An execution whose long data failed need not be read. | It may bind new types, which the next one may omit. Connector/J repeats them after a failure. | A `DOUBLE` could be decoded as a `BIGINT`. | `PacketDecodingTest` |
| Only a result's last EOF has `SERVER_MORE_RESULTS_EXISTS`. | The one after the columns has it too. | None found | None |
| `HttpServerCodec` takes any number of pipelined requests. | It throws above 128, and one socket read can hold more. | The connection closed without replies. The limit is now 512. | `HttpServerTest` |
| The end of a client's input means that it has gone. | It may have closed only its output. By default Netty then closes the channel. | The reply to a complete HTTP request was lost. | `HttpServerTest` |

These held:

- The layout of OK, EOF, prepare, field list and `COM_SET_OPTION` responses, with and without `CLIENT_DEPRECATE_EOF`, and the
  transaction and autocommit flags. A reset keeps the database, and a failed change of user closes the connection.
- Binary rows and their null bitmap, `DATE` and `TIME` parameters, and empty long data. The other parameter types are covered by
  the drivers' round trips in `JdbcDriverTest`.
- A payload of exactly 16,777,215 bytes needs an empty packet after it. It now has a test.
- A server may decline a cursor: Connector/J checks `SERVER_STATUS_CURSOR_EXISTS`. MariaDB's driver pipelines a prepare with its
  execution only for a capability that we do not offer.
- Netty never ends a truncated request with `LastHttpContent`, does not count `100 Continue` as a request's response, copies heap
  buffers before it writes them, and enables `TCP_NODELAY`.

These differences stay:

- MySQL's reset returns to the server's character set, which the client does not notice. We keep the client's.
- MySQL finishes a statement whose client has closed its output. We cancel it, since a disconnect looks the same.
- MySQL refuses a wrong sequence id, an empty query and an unknown option. We accept them.
- MySQL prints a `DATETIME(3)` with `.000`. We omit a fraction of zero.
- According to Netty's issue 8912, `IdleStateHandler` sees only completed writes, so a reply that takes longer than
  `http_idle_timeout` to send is cut off. Its `Content-Length` shows that.
