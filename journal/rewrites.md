# Rewriting a table while it is loaded

## Problem

A table could not get more buckets, another key or a narrower type without pausing its loads and copying it by hand. The nodes have no task that rewrites a tablet, and cannot scan a range of versions.
The goals: loads of every kind go on and wait at most 1 s, no row is lost or doubled, and the copy has at least half the rate of a bulk load. [docs/rewrites.md](../docs/rewrites.md) has the behavior.

Only the chosen options were built. The others were rejected on paper.

## One invariant for every change

A *target* is a hidden partition in the new layout. Between any two records of the job, **it has the converted rows of its source's first b buckets at version v.** A record either raises v, by repeating logged writes
for those buckets, or raises b, by scanning further buckets at v. When b is the bucket count and v the last version, a *switch* makes the target the source's *successor*.

So each scan opens at a version that is seconds old, and the nodes' retention of 10 minutes does not limit a partition's size. The log needs to cover only one step. A bucket count, a type, a key column and a sort order differ only in
`RowTranslator`. They differ in one more way: a partition has no columns of its own, so a change of the definition switches all partitions in one record, and needs the table's size in free space.

## Where the concurrent writes wait

| Option | Verdict |
|---|---|
| A redo log on the nodes, as a companion in the load's transaction ([the plan](commit-record.md)) | It survives the writer. But each load waits for one more partition, a staged pre-commit cannot maintain a companion, and the log needs a format for predicates, truncation, and exceptions in the manifest. |
| Writing each load to both partitions | The copy's older rows would commit last, and win in a `UNIQUE` table. |
| The same, with the copy published into a reserved earlier version (P2) | Nothing merges above the gap, so 1,000 rowsets allow a minute. Repair and the publisher would have to accept gaps. |
| Copying key ranges under short holds | The rate is bounded by the share of time for which loads wait. |
| The result cache's changed rows | They have only the subscribed columns, and omit bulk loads. |
| **Spill files on the coordinator that wrote the rows** (`RewriteLog`) | Chosen. It adds no node call, version or record field to a load, and one hook covers every kind of write. |

The log may lose anything, because the job proves that it is complete: each version must have an entry, and the entry as many rows as the journal says. Otherwise that partition is copied again.
**That is the price: the death of a coordinator restarts the partitions in progress that it was loading.** Finished and idle ones stay. Sending each record to a second coordinator would remove most of it.

## Loads that the switch overtakes

The plan was that the switch waits for open loads. But a Flink writer always has one, whose rows name the old partition and columns. So those ids stay meaningful: partitions and columns list their `former_ids`.

| Load | At the switch |
|---|---|
| Buffered or forwarded | Replay refuses it. `TranslatingCommitter` converts its rows and commits again, with the same label. |
| Journaled or logged pre-commit | Replay moves it to the successor, and its second phase converts the rows. The job has first checked that they fit, and the switch lists the checked ones. |
| Streamed, begun during the rewrite | It has kept its rows in a spill file, and writes them again. That second attempt makes switches wait, so a load over many partitions is not repeated for each. |
| Streamed, begun earlier; a staged pre-commit | The switch waits, without a hold. |
| `UPDATE`, `DELETE`, a transaction of several tables | A conflict, after which the statement runs again. |

Keeping the partition's id would have avoided the translation of ids, but tablets with their own version counters derive their ids from it. Keeping a column's id was rejected because caches assume R5.

The hold has a reason of its own, which the job's commits pass without ending it. That closes the first gap of [the second reading](commit-record.md#second-reading).

## Hazards found while reading the code

- A load that began before a switch can be routed only to partitions that were created after it, so no purged id would refuse it. Each chunk's columns are therefore checked against the image that supplies its partitions.
- A large load sorts deferred rows by bucket. With a count that changed midway, a key's later row would have overtaken its earlier one.
- The parts of a transaction of several tables share one `txn_id`, and so must not be repeated singly.
- `ADMIN DISCARD LOST ROWS` of a copy's transaction would have let the switch lose rows. It now fails the job.
- A switch purges its source at once, and a report could drop the replicas before an earlier query had opened its scan. They now stay for one more report. No test provokes this race.

The comparison test found one: a later `MODIFY COLUMN` without effect erased the column's former ids, and a pre-commit from before the rewrite could never commit. Replay now keeps them.

## Measurements

Single runs on 12 cores of a shared machine, with one coordinator and four nodes. The table has 4 narrow columns, 16 buckets and three replicas, and no other load. The bulk load is one stream of 10 million CSV rows after another.

| Rows | Bulk load | To 24 buckets | `BIGINT` to `INT` | Peak reservation of load memory |
|---|---|---|---|---|
| 10 million | 5.6 s | 4.9 s | 3.1 s | 48 MiB |
| 100 million | 51 s | 41 s | 44 s | 48 MiB |

The coordinator's heap after collections stayed under 200 MiB at both sizes. The copy reads one tablet at a time, so at 2.4 million rows a second a table of 100 billion rows takes half a day. Copying several partitions at once is the next step.

**Beside the main job:** `benchmark --profile ci --data large --today-rows 3000000`, with 6 nodes and 3,600 tablets. The scenarios of a row ran in turn on one cluster, for 25 or 35 s each. Latencies are p50 / p99 in ms.

| Loads a minute | | `steady` | `rewrite` | `steady` again |
|---|---|---|---|---|
| 1,200 | Loads | 24 / 57 | 26 / 66 | 22 / 90 |
| | Queries | 11 / 182 | 12 / 742 | 9 / 72 |
| 3,000 | Loads | 22 / 94 | 1,079 / 2,351 | 179 / 395 |
| | Queries | 11 / 154 | 12 / 263 | 7 / 105 |
| 3,000, with pauses | Loads | 19 / 47 | 186 / 454 | |
| | Queries | 10 / 146 | 8 / 37 | |

**The guess that a query's permit would make the job yield was wrong.** The scarce resource was the nodes' merge rate: tiny partitions make for many steps, each with a rowset on every tablet, about 270 a second in all.
At 3,000 loads a minute the nodes are already behind, which the second `steady` shows, and loads then waited for that backlog. Now each step is followed by a pause of four times the cluster's delay.
That brought the loads to about the level of the second `steady`, and the rewrites in the window from 8 to 1.

The queries' p99 misses the goal in the first row. The probable cause is that panels scan a successor until its cache entries are built again; it was not profiled.

## Evidence

- `RewriteInterleavingTest` starts and switches a rewrite between any two steps of five kinds of load: 64 cases.
- `RewriteDifferentialTest` compares five tables with twins that are never rewritten, after random loads, pre-commits, updates, deletes and partition DDL, also through an index and with repeated panels.
- `benchmark --scenario random-faults --rewrites`, seed 8, ran 100 s with 2,296 loads, 2 two-phase writers and 21 faults. It had no violation in 5,334 verified answers, and no job failed.
  With the faults that destroy disks, the first run never got past its replica audit. That reads only the nodes, and so takes a replaced tablet for an unrepaired one; `--rewrites` omits those faults.

Four defects were put in together, and each failed the test aimed at it: logged rows applied to uncopied buckets, pre-commits switched unchecked, labels that ignore successors, and keys converted without the round trip.
`RewriteFailoverTest` kills the master with the only log of a load, and `RewriteRecoveryTest` commits a pre-commit from before a rewrite after the loss of the journal.

## Not done

- Deleted keys are not copied, so such a table with a sequence column needs `discard_deleted_keys`. Cloning a tablet into a replica whose schema has another delete marker might reveal them: C1 compares only the keys. It was not tried.
- The successor starts without cache entries and indexes, although a change of buckets alters no answer.
- Each change of the column list costs the target a version, as it does the source. A partition that alternates lists at the nodes' highest version rate may never be caught up with.
- A logged `DELETE` whose condition has no exact form in the new type, or would take over 16 MiB on the nodes, restarts its partition.
- The simulator runs no rewrite, and none has run beside the real Flink connector. [An independent test](rewrites-test.md) added the loss of disks and routine loads.
