# Testing transactions and commit logs

An independent tester (a model) tried to break [transactions over several tables](explicit-transactions.md) and [commit logs](commit-logs.md) on real processes, on a shared machine.
No row was lost or repeated, and no query saw a part of a transaction. Two bugs were fixed: [a commit that waited for its own memory](bugs/transaction-memory.md), and [wrong advice to a repeated one](bugs/transaction-label-notice.md).

## Transactions

| Tried | Result |
|---|---|
| 12 kinds of `ALTER TABLE` on the first or second table before the `COMMIT`, with rewrites; empty parts, deletes, partial updates, sequence columns, automatic partitions | All or nothing |
| `TRUNCATE`, or a dropped and added partition, between two `INSERT`s | It commits whole, into the new partitions. The manual said that it fails, and was corrected. |
| 8 writers and 3 readers of joins for 140 s, during 136 `ALTER TABLE`s; in parts with transactions of 54 MB, or with 4 kills and pauses | 4,539 transactions and 5,859 answers, all exact |
| One table's only replica paused between its write and the publication; then `DROP`, `RECOVER`, `TRUNCATE`, or an export and a recovery | No table showed the rows until all remaining ones could. The manual now says that this delays the other tables. |

**The fault harness** now has `--transaction-writers`. Each writer commits numbered orders one at a time, so a snapshot is one number for each writer, and the check needs no search.
It reported `PARTIAL` when the tables were committed in turn, and `DUPLICATED` when the label was ignored. Seed 38 on `ci` with 4 nodes had six rounds, 1,711 transactions, 5,868 answers to their queries, and no violation.

## Commit logs

Nine recoveries in a row each had 60 journaled or logged pre-commits in the manifest. The coordinator was killed during their commits, beside writers of transactions. In three, two nodes were paused and killed too, and in three one was down.
All 540 loads were exact after repeated commits, and all 1,977 transactions whole. The last recovery, with a node down, needed `--accept UNSAMPLED_NODE`; the message of the failed scan was not kept.

Both cases of `CommitLogRecoveryTest` fail without the logs. They also fail if entries have wrong ids and staged ones are not published.

The cases without a proof, with loads that committed, stayed open or were aborted after the export:

| Case | Journaled or logged | Staged |
|---|---|---|
| A rewrite before the export | Exact: the successor keeps the log | Not tried |
| A second recovery, from the same or a new manifest, of loads that the first had kept open | Committed ones are proved by a new log. The others need `--accept`, and are then right. | No `--accept`. An aborted one loses its label. |
| `replication_num=2` and one node down | Likewise. The finding says that the log is gone, although it is only unread. | Likewise |

So a missing proof mostly costs an `--accept`. It costs a duplicate only if the entry is lost or was never written, as `JournaledPrecommitExportTest` shows; a staged load never does. The manual now says so.

## Not tried

The latency of `ExpectedCommits`; a decommissioning, `ADMIN DISCARD LOST ROWS` or a raise of the feature level between an export and a commit.
From the code only: a node that is down throughout one recovery can keep an entry that it alone had published. If a second recovery reads it before a master has dropped it, that load counts as committed without its rows.
