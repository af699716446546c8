# An independent test of shared redo logs

An independent tester (a model) compared [logged pre-commits](shared-precommits.md) with the staged ones of 8c185066, on real processes and in the simulator.
It found [duplicates after a recovery](bugs/logged-precommit-recovery.md), and [four smaller defects](bugs/logged-precommit-resources.md). No load was lost while the journal was intact.

## What a recovery costs

Three loads of 20,000 rows were pre-committed and exported. One stayed open, one committed, one was aborted, and another load added a row. Then the journal was lost, and the senders repeated their commits.

| Build | The recovery | Rows, of 40,001 |
|---|---|---|
| 8c185066, staged | Needs no `--accept` | 40,001 |
| Logged | Three equal `AMBIGUOUS_TRANSACTION` findings | **60,001**, unless the operator knows which load to abort |
| Logged, with a search for sampled rows | Each finding says whether the rows are there; needs `--accept` | 40,001 |

With 100 open loads of ten column types in three partitions, of which 34 had committed, the fence and the recovery took 8 s on a shared machine, and the result was exact.

**The gap is narrower, and not closed.** Equal rows of another load, or a DELETE, mislead the search. UNIQUE and AGGREGATE tables keep no evidence, so there the operator still decides alone.
And once a committed load's log is dropped, it is a `LOST_PRECOMMIT`; a staged one becomes that only when its rowsets are merged.
A proof needs a trace of the decision on the nodes. These options were rejected on paper:

| Option | Why not |
|---|---|
| An intent in the committer's log, before the commit | Its absence proves something only while that log outlives the load's log. It adds a write to each second phase, and does not show the outcome. |
| An empty staged rowset under the pre-commit's `txn_id` | Clones and relocations lose it, so its absence proves nothing. |
| A row in the load's log, in the group's transaction | Logs would have several writers, gaps and unbounded versions, and one stuck log would delay unrelated tables. |
| A hidden tablet for each table, to which the group's transaction adds its members' ids | **[Built since](commit-logs.md), for each partition.** It is exact for every key model and for journaled loads, and would replace `LOST_PRECOMMIT` too. It needs records, placement, pruning and manifest lines. |

## What the missing redo log costs after the commit

In the simulator, all three nodes of a tablet were killed at the commit's record, and some came back with empty disks. Real processes cannot be stopped at that step.

| During the commit | Disks lost | Staged | Logged |
|---|---|---|---|
| All nodes run | One or two | Kept | Kept |
| One node is down | One of the others | Kept | Kept |
| One node is down | Both others | Kept | **Lost,** with an alert |
| One node is down | Both others, after the load is visible | Kept | **Lost,** with an alert |

So the difference needs a failure of all three replicas, which no promise covers. Its cause is not the redo log: the third node had staged the load at the pre-commit, and a logged load has no such copy.
The last row shows that keeping the log until the publication would not close it. From its commit on, a logged load is as durable as an ordinary one. That was left as it is.

## What found nothing

- `CREATE INDEX` and `ADD COLUMN` between the phases, with an index on the added column: look-ups found every sampled row.
- A real relocation after the export, and then a recovery with one of four nodes down: the copies were found and committed once.
- The loss of each disk in turn, after a recovery, and after a node had missed a write to the log.
- An only voter's disk from before a logged pre-commit is detected as outdated.
- The release archive takes zstd-jni with all other jars. `PrivateTmp` gives the systemd unit a writable directory, which RocksDB needs anyway. Neither systemd nor a `noexec` mount was run.
- Twenty runs each, on a busy machine, of the three new recovery tests, `LoggedPrecommitResourceTest` and the logged case of `PrecommitRepairTest`.
