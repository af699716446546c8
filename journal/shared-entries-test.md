# A test of shared index entries and of the changed write path

An independent tester (a model) read the code of [shared index entries](bugs/index-stalls-partitions.md) and of [the cheaper write path](write-cpu.md), and ran real processes on a shared machine.
It found no loss and no wrong answer, and [one leak](bugs/frame-allocation-leak.md).

## Shared index entries

Three coordinators and four nodes had a DUPLICATE, a UNIQUE and an AGGREGATE table, each with eight partitions and two indexes. One sender for each partition sent, in step with the others,
loads, two-phase loads, partial updates, `INSERT`s and transactions. After each acknowledgment it looked the row up through an index, before a build could hide a missing entry, and compared an empty answer with a scan.

| Beside the loads | Look-ups | Result |
|---|---|---|
| `CREATE`, `BUILD`, `CANCEL BUILD` and `DROP INDEX`; widenings, added columns, and rewrites of the key and the buckets | 4,802 | No missing entry |
| The same, with `DROP` and `RECOVER` of tables and partitions, in two runs | 6,293 | One false alarm, see below |
| The statements on indexes, `TRUNCATE`, `DROP PARTITION ... FORCE`, and seven kills and pauses | 3,859 | No missing entry |
| Seven new segments of one index, and six kills and pauses, on the DUPLICATE table | 1,327 | No missing entry |
| Instead of the senders, nine routine loads, with `DROP` and `CREATE INDEX`, rewrites and transfers of the master at random | 234 | The index and a scan agreed within each statement. |
| A recovery, on one coordinator, from a manifest that had an unfinished transaction of entries | All 484 new rows | None was lost or missed, before or after the new build. |

The simulator's 60 seeds from 3,000,200 had no violation. They ran after [retries had begun to share entries](bugs/split-retries.md), which the earlier seeds preceded.

**The false alarm.** One look-up of the first run was empty, and the scan and a second look-up then found the row. The check did not yet allow for a partition that is dropped and recovered between its queries.
That run's logs were not kept, so this cause is inferred: once the check knew those intervals, two look-ups were empty within them and none outside.

**By reading.** Shared entries are derived without `WriteSchema.requireCurrent`, so those of a load that a rewrite has overtaken may fail or have the former key's type.
They name a purged partition, the rows' own transaction is refused, and `TranslatingCommitter` repeats the load after any definite failure.

## The write path

| Test | Result |
|---|---|
| 240 generated loads into 40 tables, on this build and on 205645f4: 30 column types, CSV, quoted CSV and JSON, damaged values and UTF-8, gzip, column mappings, filters, deletions, partial updates and two phases | The replies' statuses, messages and counts, and about 366,000 stored rows, were identical. |
| 766 loads of up to 4 MB, which were retried under their labels, during five pauses and a kill, with Netty's paranoid leak detection | Each was stored once, with equal replicas. No leak was reported, here or in the runs with three tables above. |
| In one process, 1,920 peer calls of up to 5 MB with timeouts, cancellations and closed transports, with and without TLS | No wrong reply. The only reported leak was a deliberate one. |
| The lines that the split of `ColumnMapping` removed and added | They differ only in their owners and accessors. |

`PeerTransportTest`'s larger client queue is as strict: its assertions are unchanged, and a new case checks the smaller share.

**Not shown.** The leak appeared only with an allocator that fails on purpose. Real coordinators had no failed allocation with 48 MiB of direct memory, and with 20 MiB they stopped answering with and without the fix, in runs during which the shared disk also filled up.
No run counted the refused forwards. `MODIFY COLUMN` during a JSON load's shared read barrier was only read.
