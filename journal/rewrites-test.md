# An independent test of rewrites

An independent tester (a model) read the code of [online rewrites](rewrites.md), and then used real processes through SQL and Stream Load, on a shared machine.

## Found and fixed

| Bug | What happened |
|---|---|
| [REWRITE-1](bugs/rewrite-1.md) | A switch replaced an intact partition by a copy whose disk was lost. |
| [REWRITE-2](bugs/rewrite-2.md) | A pre-commit that spanned a rewrite and another change could never commit, or stored NULL in a NOT NULL column. |
| [REWRITE-3](bugs/rewrite-3.md) | The job's failure showed a row without `SELECT_PRIV`. |
| [REWRITE-4](bugs/rewrite-4.md) | A damaged log file, or a `DELETE` on a dropped column, would have changed the copy. |

Two messages misled. After `TRUNCATE`, a job failed for a row that the table no longer had, without naming the recycle bin. Just after a failover, the statement advised adding backends, because none had reported its disk.

All of these came from reading, except the last message. The builder's tests combine a rewrite with every kind of write, but not with a second change of the columns, and nothing asked what the nodes still have.

Four of the 64 cases of `RewriteInterleavingTest` failed once its logged pre-commits were really logged: the load got a retryable conflict. "Let a logged load outlive a rewrite, and check its sums exactly" had already fixed that.
`SharedLogWriter` had the same look-up for a part that is queued during a switch, and now follows the successor too. No test provokes that race.

## What found nothing

| Attempt | Result |
|---|---|
| A deletion in a table with a sequence column, before and during a rewrite, and then an older update. The deletions were small and streamed loads, the hidden marker, a partial update, small and large pre-commits, `INSERT`, `INSERT OVERWRITE` and `DELETE`. | Each earlier deletion refused the rewrite, and each one after the copy kept its effect. A hidden sequence column kept its values. |
| Labels after three rewrites, one of them with the partition in the recycle bin, and after `TRUNCATE` | They kept their answers. |
| Commit logs across three switches | The successor inherits them, and pre-commits on both sides committed once. |
| Several clauses in one statement, distributions that a key model forbids, omitted columns with a changed default | Right, or refused with the cause |
| 180 values of 1 MB in one tablet, with a heap of 768 MiB | Copied |
| A type change of 150 and 1,500 partitions | 4.2 and 34 s |
| A routine load beside four kinds of rewrite | Each record once; now in `RoutineLoadTest` |
| Six writers with exact models of three tables, one of each key model, beside continuous rewrites of those and of a joined dimension. They sent loads, pre-commits, partial updates and deletions, and read through an index and with repeated panels. Faults killed and paused coordinators and nodes, and wiped one node. | Two runs of 100 and 80 s had 12 faults, 1,493 loads, 213 finished and 27 cancelled rewrites, and no difference in 2,547 answers. No spill file stayed open. The script is not in the project. |

A coordinator cannot restart with a stale log: the files are unlinked while open, and their index is in the heap.

## Cancelling a change of only the bucket count

The finished partitions keep the new count. Switching them all at once would need the whole table's size in free space, which the change was to avoid, so this stays.
Besides the count, such a partition has a new id, new versions and tablets, and a cold cache and index. With `discard_deleted_keys`, its deleted keys are gone. Its rows and labels are the same.

## Not tested

The simulator still runs no rewrite. Nor was one run beside the real Flink connector, or with a full spill disk.
