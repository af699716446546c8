# Labels that outlive their rows

## Problem

Labels belong to a database and never expire, and a retry looked only at the label's state. A file sent to a re-created,
truncated or different table got `FINISHED` and loaded nothing. The Kafka connector reads its offsets from
`SHOW TRANSACTION ... LIKE`, so a replay into a rebuilt table loaded 0 of 300,000 records and stayed `RUNNING`.

## What a taken label means

Replay still decides only whether a label is taken. The coordinator that answers compares the earlier transaction with the
target table, after a read barrier. Only duplicates pay for that, and it works at feature level 1.

| The earlier load | Reply | Why |
|---|---|---|
| Went to another or a dropped table | `Fail`, not retryable | The rows were never in this table. |
| Went to a table that this one replaced | `FINISHED` | A replacement is normally a copy, and a retry can cross the swap. |
| Lost partitions to TRUNCATE or DROP PARTITION | `FINISHED`, and the message says so | It took effect once. A failure would stop a sender that repeats its files after retention has dropped the oldest. |

Tables in a chain of replacements share the id of the first, so the check is one lookup however long the chain is. That
alone was wrong for swaps: a label loaded into the new table *after* the swap counted for the old one too. So a table also
records the journal index of its last replacement, and inherits only earlier labels.

The indexes of replacements and truncations are in the image. The first design had them in the label index, which keeps
every version of a value: a table that is truncated each minute would have rewritten a growing value each time.

Replacements before feature level 2 were not recorded, so a retry across one of them gets the error.

## Releasing labels

| Option | Verdict |
|---|---|
| Delete each label in replay | Rejected: it scans millions of labels on the thread that applies every commit. |
| The statement lists labels and journals them in batches | Rejected: not atomic, and the journal grows with the labels. |
| Journal a rule: the index, the unfinished transactions and the tables to keep | Chosen. A database has at most two rules, one with FORCE and one without. |

A lookup that finds no label, as for every new load, never evaluates a rule. Released labels keep their disk space.
