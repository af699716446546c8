# Deltas: the exact change between two versions of a partition

## Problem

A cached aggregate can follow loads only if the coordinator knows which rows each version removed and added. The nodes
cannot tell it: a scan always reads versions 1 to v. Every written row does pass through one coordinator, which is enough
for appends. An upsert or a delete also removes a stored row, its *before image*, which only a node has.

## Design

| Step | Choice | Rejected, and why |
|---|---|---|
| Rows to other coordinators | The writer pushes each chunk while the nodes stage it, once, to the subscribers and the table's owner. | Pulling adds a round trip to queries, and a dead writer would force rebuilds during a failover. It remains the fallback. |
| Rows to versions | Replay reports each visible version with its `txn_id` and row count. Chunks count only if their rows add up to that. | The writer does not know the version when it pushes. |
| Subscribing | Every coordinator keeps all its writes and all versions for 3 s. Subscriptions are leases, renewed each second. | A handshake before the first scan would have to wait for every writer and every open pre-commit. |
| Before images | The owner reads them, with the columns of all readers so far, and peers fetch the finished deltas. | See the comparison below. |
| After images | The coordinator folds the written rows into the before images (R4 to R6). | A table with a sequence column must read them: a deleted row is invisible, yet rejects later writes with a lower sequence value. |
| Older images | One read at version u serves all of (u, v]. Folding gives a delta for each version, so a query may be pinned anywhere between. With a sequence column, a read ends before a key repeats. | One delta for the whole range would serve only its end. |

A version is a gap, and its entries are rebuilt, if no coordinator has its rows, if the old version is unreadable
(`VERSION_COMPACTED`), if lost rows were discarded, or beyond the limits: a write or a deletion above a sixteenth of the
budget, or more than 65,536 unread upserts. A stored DOUBLE sum has no exact delta, since compaction rounds it anew.
[The cache's own costs](cache-costs.md#deltas-under-wide-loads) later changed both limits, the concurrency of reads and the pushed columns.

## Roofline: node CPU per changed key

`RunReader` opens one block in every run of the tablet, and decodes each column of the seek prefix whole, up to 3,072
rows. No plan avoids that, so one seek for each key is the floor for random keys.

One node with the C1 compiler on a busy 8-core VM; one tablet of 500,000 rows and 9 columns; process CPU time, with a
resolution of 10 ms; the range of three rounds:

| Read | 1 rowset | 15 rowsets |
|---|---|---|
| UNIQUE, 8 keys, ms per key | 0.15-0.19 | 0.26-0.33 |
| The same without the semi join | | 0.23-0.28 |
| The same with 3 columns | | 0.21-0.23 |
| 1 key, with its call | | 0.32-0.48 |
| 200 keys | | 0.18-0.21 |
| 200 ascending new keys as an IN list | | 0.14-0.16 |
| The same as one range | | **0.002-0.003** |
| AGGREGATE, 8 keys, seeking all 5 key columns | 0.19-0.21 | 0.46-0.48 |
| The same, seeking the 2 up to the distribution column | 0.13-0.19 | **0.21-0.25** |
| One pass over the tablet, ms | | 110-125 |

- **A short prefix halves the cost** of a composite key. A semi join with the keys makes the result exact, NULL keys
  included, for about a tenth more. If the seeks scan over 1,024 rows per key, the next read uses one more column.
- **Nearby integers share a range**, which makes ascending ids 60 times cheaper. The benchmark's ids are uniform, and gain nothing.
- **A seek costs as much as about 900 rows.** The first version took the node's own threshold of 2,048, above which it
  reads a whole IN list's range. Shorter lists keep it seeking down to 1,024; beyond that, one pass is planned.
- A node cannot seek NULL. A NULL in the prefix reads all rows with the values before it, which can be the tablet.

An append costs the nodes nothing.

## The designs on the hottest table

`benchmark --profile end-of-day --key-model K --node-setting stale_rowset_retention=30s --seconds 15 --warm-up-seconds 40
--seed 7` on a 32-core VM: 24 million rows, 15 nodes, 12 loads and 108 queries a second. One cluster for each key model
switched designs between windows of 15 s, and each figure is one window. No answer was wrong. Copies of entries between
coordinators were turned off, since they could still deadlock. The commit "Add switches for lazy, unshared, unfolded and
parallel image reads" has the other designs, and the next one removes them.

| Design | Panel p99, ms | Node cores | Coordinator cores |
|---|---|---|---|
| **UNIQUE: eager, shared and folded** | 21, 20 | 0.95, 0.68 | 1.40, 1.40 |
| Lazy: the first query starts the read | 26, 29 | 1.01, 0.59 | 1.41, 1.28 |
| Unshared: each coordinator reads | 30 | 1.69 | 1.69 |
| Unfolded: after images are read too | 23 | 1.05 | 1.45 |
| **AGGREGATE** | 17, 20 | 0.92, 0.82 | 1.46, 1.20 |
| AGGREGATE with 10,000 rows every 5 s, one fragment per node | 149 | 1.21 | 1.41 |
| **The same in eight concurrent scans** | 37 | 1.44 | 1.50 |
| UNIQUE with such loads: one fragment, eight scans | 25, 22 | 0.61, 0.56 | 1.18, 1.25 |

- Node CPU fell throughout the UNIQUE run, so only sharing clearly exceeds that drift. Every design meets the goal of
  100 ms on 4 cores with small loads; the guess that sharing and folding would be needed for it was wrong.
- UNIQUE loads were slow in this run (p50 115 to 677 ms, against 21 for AGGREGATE), and probably made fewer versions.
  Its large loads show neither in latency nor in node CPU, which is unexplained; rely on the AGGREGATE figures for them.
- Eager reading gains 5 to 9 ms. On a small partition it would cost a call to every node for each version, so `Prefetcher`
  starts a read only once the unread keys are worth one, and stops two minutes after the last query.
- A node runs a fragment on one thread. The measured switch used eight scans above 2,000 keys; the code now uses one for
  each 1,024 keys, up to eight. That gains only while the nodes have idle cores.
- Not measured: the coordinator's own CPU per changed row, and load latency with and without the listener.

## Checks

- The simulator runs the cache on every coordinator, and compares each answer with the replicas. Its first 100 seeds
  compared 15,573 answers, with 8,715 reads of deltas and 893 gaps, and found no difference. It did find panels that
  waited for a peer's copy of an entry, whose timeout was then five minutes. After that fix, 200 more seeds
  compared 29,354 answers without a violation.
- Signed sums commute, so two exchanged deltas show only in an answer between their versions. `DeltaDefect` injects that.
- The first simulations hung: a load into a SUM column can block on a scan of the stored sums. So the simulated tables
  have none, and `CachedWritesTest` checks folded sums against real nodes.
- The logs first could take three quarters of the budget's limit. When other work held the rest, old deltas stayed and new
  pushes were refused. They now take three quarters of what is available.
