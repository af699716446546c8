# The MySQL front end: one virtual thread per connection, and memory counted in tokens

## Threads

5,000 connections send small queries, and a few analysts read results of millions of rows slowly. A disconnect must
cancel a running query.

| Option | Verdict |
|---|---|
| A state machine on Netty's event loop | Planning can take milliseconds and the engine's operators block, so every query would leave the loop anyway. Login, multiple statements and back-pressure would each become callbacks. Not built. |
| Blocking JDK sockets on virtual threads | The least code, but nothing reads the socket while a query runs, so a disconnect goes unnoticed. Not built. |
| Netty moves bytes; a virtual thread runs the conversation | Chosen. One hand-off in and one out for each command. Back-pressure is a blocked write. |

On the 8-core VM, from heap histograms after a full collection: an idle connection holds 16.6 KB (5,000 connections,
83 MB), of which 0.3 MB in all remained after they closed. A client that stopped reading a result of over a billion rows
held 2.8 MB.

A statement takes the read barrier when it first names a table, so the `SELECT @@...` and `SET` that drivers send on
connecting cost no round trip to the master.

## A wrong guess: memory follows bytes

The first version reserved 64 bytes of heap for each byte of a statement. That fits an ordinary `INSERT`. Then three
concurrent statements of 0.96 MB, `INSERT ... VALUES (1+1),(1+1),...` with 160,000 rows, killed a coordinator with a
512 MB heap. An expression's parse tree has eight levels, so memory follows tokens, and a token can be one byte.

Two changes:

1. A row of `VALUES` is converted as soon as it is parsed, and its parse tree is dropped.
2. Everything else reserves 1 KiB a token from a quarter of the heap, waits if that is in use, and is refused if it can
   never fit.

| Three concurrent statements, 512 MB heap | Before | After |
|---|---|---|
| 95,000 rows of four literals, 3.5 MB | 184 MB live | 73 MB live |
| 160,000 rows of `1+1` | 277 MB live, then out of memory | 101 MB live; all succeed |
| `IN` list of 60,000 values | not run | 94 MB live; all succeed |
| `IN` list of 490,000 values | not run | refused in under 1 s |

Each figure is one histogram taken 1.5 s into the run, not a peak. The byte budget shrank from a quarter to an eighth of
the heap in the same change, so the second row also ran fewer statements at once.

## What real clients showed

- Connector/J encrypts a `caching_sha2_password` with PKCS #1 padding, not OAEP, when the server says 5.7.
- mysql2 returns a `DATETIME(3)` with three digits over the binary protocol, and expects the same of the text.
- Connector/J merges a prepared statement's old column list with the new one by index, and fails when a table has gained
  a column. The server cannot prevent that.

## Character sets

`SET NAMES latin1` was refused, but a handshake in latin1 was treated as UTF-8, so such a client read `é` as `Ã©`.

| Option | Verdict |
|---|---|
| Refuse every handshake that is not UTF-8 | Locks out `mysql` and `mariadb` under `LANG=C`, as in cron jobs and containers: both announce latin1. |
| Convert as MySQL does (a50f71a) | Under `LANG=C`, `length('é')` from a UTF-8 script became 4 with both clients: the text was silently encoded twice. |
| Treat valid UTF-8 as UTF-8 | The meaning of a byte would depend on the rest of the statement. Not built. |
| **Convert, but read the one ambiguous collation, 8, as ASCII** (b2c58de) | Chosen. ASCII works, and other text fails with an error that names `SET NAMES`. |

The cost: a client that really uses latin1 and only says so in its handshake must add `SET NAMES latin1`; Connector/J needed no
change. And a UTF-8 script under `LANG=C`, which worked while the handshake was ignored, now fails until it declares its encoding.

Three more ways to store wrong text follow from decoding a whole command before parsing it:

- A dump declares its encoding in `/*!40101 SET NAMES utf8 */`, which was skipped as a comment. It is now executed.
- `SET NAMES` followed by other statements in one command. These are refused unless they are ASCII.
- Connector/J's `setNString` puts UTF-8 bytes behind `_utf8` in a latin1 statement. Likewise refused.

The JDK's windows-1252 rejects five bytes that MySQL's latin1 maps to control characters. They are errors here.
