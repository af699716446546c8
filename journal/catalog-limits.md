# Limits on replicas, the recycle bin and the catalog

## Problem

In 0.1.0 only one statement had a limit, and no total did. An overload test found these faults:

- 137 truncations of an empty table put 4.8 million replicas on five nodes of 256 MiB. Four exited, and again after each start.
- The 912th view of 1 MB exited the master. 28 columns with a default of 1 MB caused repeated elections.
- A large `CREATE TABLE` held up the loads of other databases for as long as it ran.
- A failed load left 2,000 automatic partitions, and the table refused every new date.

All figures below are from an 8-core VM with a load average of 10 to 15, and one coordinator.

## Where the limits are checked

| Option | Verdict |
|---|---|
| In replay | Exact, but the limits would have to be journaled, and an upgraded cluster would have none until level 2. |
| The master measures the image for each command | Not built: it visits every replica on the master's loop, once for each table's dynamic partition. |
| The master runs one command at a time | Not built: a load's new partition would wait behind all DDL. |
| The master previews the command, and adds its growth to running totals | Chosen. |

The preview is replay's own code, and the master already ran it to catch defects. New objects have the highest ids, so measuring
the growth takes time in proportion to the command. The totals never shrink, and are counted again before they refuse anything.
Commands in flight are included: of 12 concurrent tables of 300 replicas under a limit of 1,000, exactly 3 are created.

A command that fails its preview is journaled as that refusal. Otherwise a `CREATE` behind a `DROP` in flight would pass unmeasured.

The recycle bin is full at half of either limit, so that it cannot take all the room for the partitions that loads need. The check
looks at the bin before the statement. Looking after it would make the largest tables the ones that cannot be dropped recoverably.
The first version also refused `TRUNCATE ... FORCE` of a table with over half of a node's replicas, although that adds nothing.

| Objects | Estimate | Live heap |
|---|---|---|
| 99,328 replicas in 97 partitions | 3 MiB | 3 MiB |
| 501 tables of 200 columns | about 30 MiB | 24 MiB |
| 116 views of a million ASCII characters | 221 MiB | 116 MiB |
| A million tablets in 80,000 partitions ([measured earlier](metadata-scale.md)) | about 170 MB | 116 to 127 MB |

Text counts twice, because one character outside Latin-1 doubles a Java string. The first default was 256 MiB, with which the
target profile would have used three quarters of the limit. The heap now decides: 384 MiB of the default 2 GiB.

100,000 replicas a node are 33 times the target's 3,000. A node with a heap of 128 MiB held 99,830 and kept running with a report every 3 s.

`TRUNCATE` keeps a partition that no transaction has used. Replay decides that, since a load can commit after the preview. The
loop of the first fault now runs 300 times in 2.2 s, and leaves the bin empty.

## Nodes that already hold too many

The master dropped a replica only after seeing it in a report, and a report lists every replica in one frame. So the nodes that most
needed drops never got one. Dropping at the time of the purge would not help a node that is down then.

`RetiredReplicaScanner` compares the count in a node's heartbeat with the image. At a surplus of a tenth of the limit, it asks for
ranges of 8,192 tablet ids and drops the retired replicas. That also bounds a loop of `CREATE` and `DROP ... FORCE`, which the
catalog's count does not see.

A node that 0.1.0 had filled with 863,266 replicas still exited at once with 256 MiB: it builds its report when it registers, and
accepts no command before that. With 512 MiB it was empty after 18 s.

The first version paused for a minute after each complete pass. A small pass ends before the next heartbeat, so the stale count always
caused the pause, and a test timed out. The pause is now ten times the pass.

## Pacing

A node executes a request under the lock that writes need, and 0.1.0 sent all requests of 2 MiB at once. A node now gets batches of
256 replicas, at most four at a time, and commands take turns. Repair's creations and drops use the same queue; its clones had limits already.
Expired objects are purged one record at a time.

| 95 partitions of 1,024 buckets on three nodes, three runs | Statement, s | Slowest load of another table, s |
|---|---|---|
| 0.1.0 | 1.95, 0.97, 1.17 | 1.77, 0.81, 1.04 |
| Batches | 4.70, 2.20, 2.08 | 0.71, 0.17, 0.32 |

Without DDL the slowest load took 0.06 s, and while those replicas were dropped 0.05 s. The statement takes twice as long. The remaining delay
was not profiled; placement, the preview and replay each still handle the whole statement in one step.

## Partitions of failed loads

| Option | Verdict |
|---|---|
| The failed load drops what it created | Other loads may have buffered rows for those partitions, so one bad file would abort a parallel backfill. |
| The same after a delay | It would hit the corrected load, which reuses the partitions. |
| Count the loads that use a new partition | Exact, but a crash or an aborted pre-commit still leaves partitions, so it needs a second mechanism. |
| Unused partitions do not count | They would grow until the replica limit blocks every table. |
| A load at a limit drops the oldest unused ones | Chosen. It has no state, and also removes what 0.1.0 left. |

Only a partition that a load would create again with the same name, bounds and buckets qualifies. Replay skips one that has a committed
or pre-committed load. The costs: the empty partitions stay listed until room is needed, DDL does not reclaim them, and at the limit
a load can lose a new partition to another one and must retry.

## The disk quota

With a quota of 600 MiB, a node once fell to 32 MB free, below `min_free_bytes` of 256 MiB. In the node's source, writes and clones check that
floor. A merge only needs twice its input to be free, and space reclamation copies blocks before it deletes any, without a check.
With a quota of 400 MiB and five loads of 24 MB, three were refused; free space fell to 246 MB and was back at 345 MB within 5 s.
That was a single node, so it needs no rebalancing. The fall to 32 MB was not reproduced. The coordinator could only withhold compaction, which stops loads
too, so the docs state the headroom instead.
