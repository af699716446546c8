# Transactions over several tables

## Problem

With one load for each table, 158 of 200 reads saw an order without its lines. [The commit record](commit-record.md) could already name several tables, but no statement wrote one.

## Decisions

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where do the rows wait? | On the session's coordinator: in spare load memory, or else in a spill file | Staged on the nodes as each `INSERT` runs. That halves the time of a large commit. But a staged rowset cannot drop a failed statement's rows, cannot be written again after a refused commit, and pins replicas while a client thinks. |
| How are several tables written? | One ordinary `Load` for each, whose `CommitSink` is a `JointCommit`. That hands out one `txn_id`, and journals the merged record when the last part arrives. | A writer for several schemas. It would have repeated the key checks, sum look-ups, chunking and index writes of `Load`. |
| Do transactions share versions? | Those with equal tables and columns do, on their coordinator. The thread of the first one commits the batch, and after any refusal each commits alone. | The owner's queue of a table, since a transaction's tables can have different owners. |
| A query of a written table | Refused | Doris answers without the transaction's rows. `INSERT INTO b SELECT FROM a` after an insert into `a` would silently store too little. |
| A failed `INSERT` | Only it is undone, as in MySQL and Doris | Failing the transaction, as PostgreSQL does |
| `autocommit = 0` | Unchanged: each write commits | Starting a transaction. Python drivers set it by default, and programs that follow the manual and never send `COMMIT` would lose their rows. |

**The evidence cannot be concatenated.** A commit lists nodes, and excludes single replicas on them. A node that staged only the first table would count for the second, so `JointCommit` derives the exclusions again (`JointEvidenceTest`).

**A partial update that can create keys with a time default is refused.** A stream stages it twice under two `txn_id`s and aborts one, which parts with a common id cannot do.

## Measurements

One run on 12 cores of a shared machine, with one coordinator, three nodes, and two tables of 8 buckets. An order is one row in the first table and two in the second. Times are p50 / p99 in ms.

| Work | In a transaction | As two statements |
|---|---|---|
| Orders from one connection | 12 a second; 94 / 107 | 23 a second; 41 / 61 |
| From 16 | 227; 42 / 241 | 105; 131 / 247 |
| From 64 | 260; 234 / 426 | 160; 288 / 1,689 |
| `INSERT ... SELECT` of 1 million rows in all (two runs) | 0.8 and 0.6 s | 0.6 s |
| Of 10 million | 3.7 s, of which the commit took 2.8 | 1.9 s |

The rates depend on the rowsets that earlier cases had left, and the case of 16 ran first. They are probably those of the version budget, which a transaction waits for as an ungrouped load.
A large transaction takes twice as long, because its rows go through a file and its tables are written in turn.

[An independent test](commits-test.md) covered faults, DDL and recoveries.
