# Repairing a pre-committed load

## Problem

On 0.1.0 we pre-committed a load and replaced the disks of three nodes, one at a time. After each, `SHOW REPLICA STATUS`
showed three healthy replicas, and no tablet was pending. The commit returned `Success`, its version never became visible,
and the next load got `Publish Timeout`. Only TRUNCATE freed the partition.

A clone copies published rowsets only (C3). So a pre-commit loses a copy with each disk and each move, and regains none.

## Options for restoring the copies

The protocol's text rules out the first three. Release 0.2.0 rejected the last for its cost; feature level 3 has it.

| Option | Why not |
|---|---|
| Fetch the staged rowset and write it again | No call reads a staged rowset. `FetchRowsets` returns published ones, in an opaque format. |
| Retire one holder, publish there, and scan the difference | A publish applies to every replica of the partition on that node (P1). A scan returns merged rows, which do not determine a partial update or a row that lost to a higher sequence value. |
| Publish at the pre-commit, and hide the version | Versions become visible in order, so every later load would wait for the second phase. An abort cannot remove a published rowset. |
| Write the rows to a hidden table too, and stage them again from there | It works, but doubles the writes of every staged two-phase load. |

## Backups

A staged two-phase load also loads its own write requests, as opaque rows, into a new hidden partition of one tablet. It is
pre-committed once that load is visible. Ordinary repair keeps the backup replicated. A new repair step scans it, and repeats
the requests to a replica that lacks the rowset.

**The backup has the requests, not the rows.** Each item keeps its `txn_id`, columns and sequence, including the empty ones that
keep a rowset open. To a node, restaging is a delayed duplicate, which the protocol already allows (O3, W1, W6). So it may race with
a slow original write, the commit, an abort or a deposed master, and needs no record. Row order, partial updates and later column
changes need no handling. The simulator's rule that an item has one content checks every restaged item.

**One partition for each load.** A shared hidden table would need a version for each load, and so the rate limiter, and delete
predicates to free its space. A partition of its own has one version, and replay purges it in the record that makes the load
visible, aborts it, or closes the id block of a load that is still open. No failover can leak one.

**Its table is not in the catalog.** No statement, grant or plan can name it, and creating a backup invalidates no plan.

**It starts on the nodes of a random tablet of the load's first partition,** with that tablet's replication factor. So it has a live majority whenever
the load has, also with one or two nodes, or with one of three dead.

**It outlives the commit.** If the last staged copy is lost before the version is visible, repair restages one, and
`ADMIN DISCARD LOST ROWS` is refused.

**A manifest has only its partition id.** An adoption takes the replicas that the nodes report, and the master drops every other backup.

[bugs/ra2.md](bugs/ra2.md) has the cost.

## Without a backup

These rules are older. They still protect a load that began below level 3 or before a final cut-over, or whose backup is lost too.

**The second phase checks first.** Each tablet needs one reachable copy; repair clones the rest once it is published. Asking
the nodes every time would add a round trip to each commit. The master skips it if the journaled acknowledgments still show
a majority on live nodes that have not restarted.

**A refused commit stays pre-committed.** Our first design aborted it. But three nodes that start without their data
directory mounted look exactly like three replaced disks, and an abort would discard the other tablets' rowsets for good.
A pre-commit holds no version, so it blocks no load. The refusal needs no new record, and works at feature level 1.

**Moves wait.** A replica that holds a pre-commit is not replaced by one that lacks it. A new replica takes writes from its
creation on, so only older pre-commits delay it.

**Missing copies are reported.** We considered keeping the refilled replica `CATCHING_UP`; two of those would cost the tablet
its majority for days. Retrying the tablet's repair would poll each tablet every second. `TransactionMonitor` instead makes one
call per node every 5 s, only for transactions older than that. It lags: on a real cluster `SHOW REPLICA STATUS` showed the
missing copy 6 s after the node's start, when the pending count was still 0. The documented procedure allows for that.

**An operator can discard lost rows.** The last copy can still be lost after the commit. The version cannot be taken back,
because other tablets may have published it. So repair stages an empty rowset under the same `txn_id`; another id would get
`VERSION_CONFLICT` on the partition's other tablets. The decision is journaled, so that an old disk's staged rowset is
aborted instead of published. An old disk that had already *published* the rowset is not detected, except by
`ADMIN CHECK TABLE`. A partition that 0.1.0 had blocked was freed this way after an upgrade, with its earlier and later rows.

## Consequences of a longer timeout

A Flink job that is restored after its pre-commit has expired cannot commit it, so the default went from 1 h to 3 days. That
exposed two more faults.

- A node's restart voids its acknowledgments (S3). After a rolling restart, replay therefore counted no holder of a pre-commit,
  and refused to replace a dead node's replica until the second phase. A replica change now carries the staged rowsets that the
  master observed.
- Only TRUNCATE refused to remove a pre-commit's partition. The check is now where any object enters the recycle bin.
  Dynamic partitioning waits too.

## The simulator

It missed all this because it destroyed one disk per round, and every pre-commit expired between rounds. Three in ten runs now
end by replacing every disk under pre-commits that do not expire.

| Code under test | Seeds with a violation |
|---|---|
| The second phase does not check | 23 of 100 |
| Missing copies are not reported | 31 of 100 |
| A drop ignores pre-commits | 178 of 1,000 |
| An aborted streaming load keeps its pending write in `VersionGate` | 15 of 100 |
| The label checksum covers a whole entry, also the records before a raise of the feature level | 3 of 1,500 |
| All fixed | 0 of 2,000 |

The checksum row was a new finding. Members agreed with each other, but not with the checker, which replays record by record.
The checksum is now updated per record.
