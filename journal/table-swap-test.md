# An independent test of the table swap, views' positions and `TRUNCATE`

An independent tester (a model) read `TableSwapCheck`, `CopyReplay`, `PositionalColumns` and `ColumnOrderCheck`, and then ran statements with the `mysql` client on one coordinator and three nodes.
No fault was injected: the checks depend only on the journaled image.

## An unforced swap after a load

| Between the copy and the swap | Result |
|---|---|
| Nothing else (the control) | Refused |
| The only loaded partition of the copy is copied again: by `INSERT OVERWRITE` with its name or `PARTITION (*)`, or after `TRUNCATE` | **Lost a row** of another partition |
| A newer copy is swapped in first | **Lost a row** |
| A copy from a client is overwritten from itself | **Lost a row** |
| The copy is rewritten, dropped and recovered, or has a partition truncated and recovered | Refused |
| The write is a `DELETE`; the swap is one of several clauses | Refused |
| The copy found no row: in a transaction, in an overwrite, or because all partitions were pruned | Refused |

The losses were repeated, and [are fixed](bugs/table-swap-loses-loads.md#three-ways-to-move-the-start-of-a-copy).

## Views after `DROP COLUMN a, ADD COLUMN c`

| View | Created at level | Before the [fix](bugs/view-column-order.md) | Now |
|---|---|---|---|
| `UNION ALL` of two `*`; `ORDER BY 2`; a column list over an inner view | 3 | **Other columns or rows** | The DDL is refused. |
| `(id, a, b) IN (SELECT * FROM t)` | 3 | **Counted 0 rows instead of 1** | The DDL is refused. |
| The same | 4 | **Likewise** | The query fails. |

## `TRUNCATE`

It takes the same hold as `TRUNCATE ... FORCE` always did, and waits for one journal entry, not for loads or nodes. On two coordinators, one client truncated a partition for 25 s
while others inserted into it and a second one, and added and dropped partitions. No `TRUNCATE` failed, and the second partition had exactly the 246 acknowledged rows; 25 inserts failed with an error that named the truncation.
Then 100 truncations of the whole table beside added and dropped partitions all succeeded.

## The fixture of level 4

`create-fixture` now creates every kind of level 4 state in two databases, one before the snapshot and one after it. So `StoredFormatTest` reads each kind from a snapshot, from the log and from a manifest.
It checks them without a master, whose timers and jobs would change the image. The class also passed with the clock set 1,000 days ahead. A hash of the whole image, as in `ReleasedReplayTest`, was rejected: its failure would not say which state was lost.

| Deliberate change | Tests that failed |
|---|---|
| Another field number for `Job.source_offsets` | Those of the snapshot and the log |
| Other field numbers for `source_indexes` in a commit | That of the log |

The fixture has no node data, so it does not cover the rows in redo logs, commit logs or index segments. Nor has it an open commit of two tables, only a visible one with its label.
