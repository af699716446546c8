# One commit record, with preconditions that replay decides

## Problem

Transactions over several tables, Kafka loads, indexes, online rewrites and shared redo logs all need to change `Commit`. Earlier features had each added a
check or a hold of their own to the master, because old releases could not replay a new field. A design review counted seven checks before replay's own, and five
mechanisms that stopped commits. Some kept soft state, so a failover changed outcomes: a load that spanned a `RENAME` committed under one master and failed under the next.

## The record (feature level 4)

A `Commit` has one `txn_id`, writes to partitions of the tables `table_id` and `other_table_ids`, any number of labels, and job updates. All of it takes effect or none.
One `Visible` record shows all its tables. `CommitPreconditions` evaluates, in this order:

| Precondition | Field | `AbortCause` | Names the member in |
|---|---|---|---|
| Each label is unused, and this attempt has never committed | `labels` | `LABEL_TAKEN` | `Outcome.taken_labels` |
| The id block is open | | `ID_BLOCK_CLOSED` | |
| The tables exist, in one database | `table_id`, `other_table_ids` | `TARGET_DROPPED` | |
| Each name still means its table | `labels`, `resolved_names` | `TABLE_NAME_CHANGED` | `refused_labels` |
| The predecessor has committed | `predecessor_txn_id` | `PREDECESSOR_NOT_COMMITTED` | |
| The read versions, of any table, are current | `read_versions` | `READ_CONFLICT` | |
| The partitions exist, with staged majorities | `partitions`, `staged` | `TARGET_DROPPED`, `NO_REPLICA_MAJORITY` | |
| No sum can wrap, and no needed key was deleted | `partitions` | `READ_CONFLICT` | |
| Each job runs, at the expected step and source offsets | `job_updates` | `JOB_CHANGED` | `refused_job_id` |

A refusal is final for its `txn_id`. A successor that overtakes its predecessor on the way to the master is refused too, so a writer sends them in order. The
predecessor orders commits, and orders visibility only in the partitions that both write.

A label answers for each table of its load, by that table's own partitions. It is released and exported with all of them.

### What stays on the master

`CommitAdmission` has the rest. None of it is needed to repeat an outcome, and a new master only refuses more or accepts what replay then guards.

| Check | Why replay cannot decide it |
|---|---|
| Disjoint keys, and the size of a row's strings (`KeyConflicts`) | Up to 65,536 key hashes for each load would have to stay in the image. |
| The fence of an `INSERT OVERWRITE` | It is a lease. If it ends early, replay refuses the replacement instead. |
| Rowsets of pre-commits; an expired dynamic partition | A setting; a clock |
| A diverged replica | The master refuses from the report on, before it has journaled the replica. |
| Pre-commits from level 1 or an adoption | Their records lack the fields. |

At level 3 the master evaluates names and repeated attempts itself, by calling the same code (`TableNameCheck`, `findCommittedAttempt`).

### Options

| Question | Chosen | Rejected |
|---|---|---|
| Shape of the preconditions | Typed fields | A list of a `oneof`. Labels and read versions exist as fields, and old records must replay, so each would have had two forms. |
| Tables of a commit | Listed by the writer | Derived from the partitions. A purged partition no longer says whose it was, and a table can be written without rows. |
| Former names | The last 1,000, in the image | Failing every load across a `RENAME`: simpler, but the manual promises that they follow it. The history store: two renames in one entry would keep one name. |
| Kafka offsets | In the job, compared for each source | In the opaque progress. Every coordinator's batch would then conflict on one step number. |
| Job ids | From the `txn_id` counter | Object ids. A journal that has allocated one can adopt no tier, and a cluster's own jobs start early. |

## One gate

`CommitGate` has holds with a scope, a reason and a lease. A record waits for the oldest hold that covers it, and is submitted again when that ends.

| Reason | Replaces | Scope | Effect | Ends |
|---|---|---|---|---|
| `CATALOG_CHANGE` | `CommitBarrier` | Commands, and the statement's tables | Delays commits | At its outcome |
| `READ_MODIFY_WRITE` | `holdCommits` | Table | Delays all commits but the holder's | At that commit, or after 2 s |
| `REPLICA_OBSERVATION` | `CommitPauses` | Table | Delays commits | At the replies, or after 5 s |
| `REPLICA_CHANGE` | `ReplicaChangeGate` | Table | Delays `Visible` | At its outcome |
| `OVERWRITE` | `LoadFences` | Partitions or table | Refuses loads | 10 s after its last renewal |

The barrier stopped the commits of all tables for two journal round trips. It had to, while the master checked names: a rename of one table could decide a commit into another.
With names in replay, it covers only the statement's tables. Statements on a database, `RECOVER TABLE`, and everything at level 3 still cover all.

One queue for all waiters was considered. Each release would scan every waiter against every hold, and repair releases hundreds of holds a second.
The price of a queue for each hold: a commit of two tables can wait for their holds in turn, for as long as both stay contended.

## What is designed, and not built

**Kafka** ([built differently](routine-load.md), which also closes its gaps below). A batch is a commit without labels. It has the table's `resolved_names`, and one `JobUpdate` with the job's step and an `OffsetUpdate` for each Kafka partition.
A pipelined batch expects the offsets that its predecessor sets, so it needs `predecessor_txn_id` only across sources. Pausing or altering the job raises the step, which refuses
all batches in flight. The simulator's job does exactly this. Batches of several jobs can share a transaction; the refusal names one job, and the others are written again.

**Shared redo logs of two-phase loads** ([built differently](shared-precommits.md)). The log is an internal table in the load's database, with one partition for each segment.

1. A group of first phases is one ordinary commit into the log. It gains `repeated Precommit precommits`, each with its own `txn_id`, label, names, timeout, described writes and the
   position of its rows. Replay checks each as it checks a journaled pre-commit today, names a refused one in `refused_labels`, and stores the position in place of `rows`.
2. The second phase stays as it is: a commit whose labels have `precommit_txn_id`, with matching row counts.
3. Copying survivors forward is a commit into the newest segment that sets new positions, on the condition that each load is still pre-committed at its old one.
4. Replay refuses to drop a segment that an open pre-commit points into. The manifest lists segments as partitions, and positions in the transactions.

Until then replay refuses a pre-commit or a second phase with several tables, since `PrecommitLimit`, the reserved name and the row counts all assume one.

**Indexes.** These are now built, with [another rule](secondary-indexes.md). The plan was: an index is an internal table that each load lists in `other_table_ids`. A missing entry is a wrong answer, so replay needs one more rule: a write to a base partition must come with a write
to each of its *companion* partitions that the catalog lists, or the commit is refused retryably. That rule, and not the gate, stops a load that began before `CREATE INDEX`.
A second phase must then be allowed companion writes, which its row counts ignore. Index tables count as tables of the load for its label, which is harmless because nobody can load them by name.

**Rewrites** ([built differently](rewrites.md)). The partition's redo log is a companion under the same rule. Each step of the copy is a commit into the new partition with a `JobUpdate` of the progress. The switch is a `ReplacePartitions` with
`expected_version` and `Command.job_updates`, under a `READ_MODIFY_WRITE` hold while the last log entries are applied. If the lease ends first, the version check refuses it, and it is tried again.

## Second reading

By an independent tester (a model), from the code; none of the following is built or measured. The record carries a Kafka batch and a transaction of several tables as it is.
Redo logs, indexes and rewrites fit its shape, but need more than the section above says.

| Question | Answer |
|---|---|
| Does a companion need its own lineage after a swap? | No. It belongs to the id of its base table, and moves with it. Leave it out of `LabelStatus.other_table_ids` instead: that list costs a random read for each exported label, and `keepsLabel` and `isRemoved` consult all its tables. |
| May a segment span databases? | Yes, and it should, or each database costs open tablets. Keep the log in `PrecommitRedoLogs.TABLE_ID`, which has no database and which replay already accepts, and give each `Precommit` its `table_id`. Labels are then no longer unique in a record, so decide each member under its own `txn_id` and not by `refused_labels`. A refused member's rows are harmless in the log, so nothing is written again. The gate's scope must add the members' tables. |
| Does 256 KiB bound the offsets? | Yes, if a source is named by its partition number alone: an entry has at most 19 bytes, which allows 13,000. With a topic name of 249 characters it is under 1,000. Check the worst case when a source is added, since an offset that grows past the limit refuses every later batch. |

| Feature | Missing |
|---|---|
| Kafka | Any change of `progress` or `message` raises the step, which refuses the batches of all other coordinators. The counts for `max_error_number` must therefore be sources of their own, or new additive counters. |
| Kafka | Only a label's purge shrinks a transaction's record, and a batch has no label. 1,000 jobs with two batches a second keep 170 million records a day, unless they share transactions. |
| Kafka | Offsets advance at the commit, and the unfinished transaction does not keep its `job_updates`. So a backup cannot tell the offsets of the visible batches, and `ADMIN DISCARD LOST ROWS` cannot name the job whose records it skips. |
| Kafka | A job belongs to a table id. After `REPLACE WITH TABLE` the labels follow the name, but the offsets stay with the old table, and are purged with it. |
| Kafka | Each batch copies and compares all offsets of its job twice in replay, and twice more in the master's preview. `MAX_TOTAL_BYTES` is checked only when a job is created. |
| Several tables | `MasterChecks.known_partition_ids` covers only `table_id`, so a `DELETE` can join only in the first table. |
| Indexes | `DROP INDEX`, or the end of a rewrite, would fail the open loads with `TARGET_DROPPED`. Replay must skip a write to a purged companion. |
| Rewrites | The first commit of its holder ends a `READ_MODIFY_WRITE` hold. Applying the last log entries would thus release the waiting loads before the switch, which then loses its version check. It needs a reason that the command ends. |
| Rewrites | `ReplacePartitions` is refused beside any pre-commit, and a Flink job nearly always has one. The switch must move the pre-commits whose rows wait in the journal or a log to the new partition. |
| Rewrites | A partition has no schema or distribution columns of its own yet. The switch must also keep the old partition's load indexes, which `TableSwapCheck` reads. |

**Old records.** Journals were replayed by this code and by release 0.3.0, and compared after each entry: the outcomes, the serialized image and the writes to the history store.
They came from 60 seeds of each release's simulator, and from 0.3.0's tests of replay and manifests. In 236,000 entries of levels 1 to 3, nothing differed.

## Evidence

The simulator ran 300 seeds without a violation. They committed 3,084 transactions of two tables, and refused 1,026 for a name, 1,455 for a predecessor and 1,051 for a job.
Seven defects were injected into replay, one at a time, and each was found within 20 seeds:

| Defect | Rule | Seeds of 20 |
|---|---|---|
| The predecessor is ignored | `S4` | 3 |
| Table names are ignored | `S4` | 5 |
| A read version of the second table is ignored | `S4` | 6 |
| The second table needs no staged majority | `S4` | 3 |
| Source offsets are not compared | `S15` | 6 |
| The step is not compared | `S15` | 3 |
| `Visible` skips the second table | `S6` | 6 |

In `CommitBenchmark`, replaying the two records of a load took 20 to 36 µs of CPU (median 27), and 17 to 33 µs (median 23) in release 0.3.0: three alternating runs of
four layouts on a shared machine, with labels that carry no names. No statement writes several tables yet, so such a commit has not run on real nodes, nor through a recovery from them.

Adding two-table commits and jobs to `ManifestRoundTripTest` changed its random histories, and it found two older defects in exported labels. A label of a journaled pre-commit was imported as visible while its shared
transaction was still unpublished. And a dropped table's label could be exported for a table that had joined its lineage before the load, whose retry was then told `FINISHED`. Both are fixed.
