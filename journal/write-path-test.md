# An independent test of the write path

An independent tester (a model) read the code of [large groups](large-groups.md), [load memory](load-memory.md) and the [write window](write-window.md),
and then ran real processes through HTTP and SQL. The machine was shared, and each row is one run.

## Found

| Defect | Found by | State |
|---|---|---|
| [A repeated Kafka load lacked rows, or was given up](bugs/spool-gap.md) | Listing the callers of a listener that had begun to throw | Fixed |
| [Overloaded nodes wrote groups that then timed out](bugs/group-write-collapse.md) | Starving only the nodes | Fixed |
| [A partition stays at one visible version for over 5 s](bugs/paused-node-stall.md) | The run with moves below: 8 refusals and 4 `Publish Timeout` in 562 loads | Fixed later |

## Held

In the first three runs, 12 senders loaded 20 to 500,000 rows at a time into two DUPLICATE tables and a UNIQUE one, on any of three coordinators. A fifth of the loads
were two-phase, some stalled, and all repeated their labels. A reader checked that each load was whole, that each acknowledged one was there, and that no UNIQUE row went back.

| Run | Loads | Result |
|---|---|---|
| Nodes and coordinators paused for 1 to 6 s, and coordinators killed | 661 | No violation |
| Two coordinators of this release and one of e6e3eecb; nodes paused, and a new coordinator killed | 725 | No violation |
| Decommissioning started and cancelled, while one node after another paused for 2.6 s | 562 | No violation; the stall above |
| 200 open two-phase loads of 10 KB to 1.8 MB that end together, with the cluster on two cores | 1,000 | All visible |
| 200 such loads of 10 KB, with the cluster and eight busy loops on one core | 1,600 | All visible |

After each run, the reservations of loads and writes were 0. The last run tried to repeat an earlier one, in which 2 of 1,600 loads became visible
with "No master answered" at a load average of 200. That is still unexplained; disks were not slowed here.

## Not tried

A node that is killed during a load, DDL other than TRUNCATE, several owners of a table, partial updates
and sums under faults, and a recovery. The runs had only 13 to 35 overlapping groups each, so the simulator remains their main test.

## The tests that the authors changed

They are as strict as before for the new behavior. But the shared cluster buffers 6 MiB for a group, so loads in `StreamLoadTest`, `SumRangeTest` and `OpenLoadSchemaChangeTest` no longer
streamed. They now send `LoadDatabase.STREAMED_ROW_COUNT` rows, and two also keep a size that forms a group. No assertion shows that a load has streamed, except
`streamedLoadWithAddedColumnFailsRetryably`, which fails if that count becomes too small.
