# Secondary indexes

## Problem

Nodes seek only on a prefix of the key. `INDEX` clauses were accepted and ignored, so a look-up by tracking number scanned every row of 30 daily partitions.
The goal is 3,000 selective queries a second beside 30,000 changed rows, without a seek in every partition. The nodes cannot change, so an index has to be a table.

## Decisions

Only the chosen options were built. The counts for the others follow from their layouts.

### One segment for all partitions

An *entry* is (hash of the value, partition id, key). A *segment* is an internal partition of entries, bucketed by the hash.

| Layout | Seeks to find a value in 30 partitions | Index partitions that a load into 3 days writes | Partition DDL | Freeing entries |
|---|---|---|---|---|
| An index partition for each partition (the plan of [commit-record.md](commit-record.md)) | 30, on up to 30 nodes | 3 | Every command that creates, replaces or recovers a partition must do so twice | Exact |
| The same, all on the same nodes | 30, in one call | 3 | The same, and repair must keep them together | Exact |
| One partition for the table | 1 | 1 | None | Delete predicates, which stay in the nodes' heaps |
| **Segments:** loads write the newest, which lists the partitions that it has entries for | 1 for each segment | 1 | None | With the segment's last partition |

A new partition needs no index object, since it is complete until a commit says otherwise. So automatic, dynamic and temporary partitions, `TRUNCATE`, `REPLACE` and `RECOVER` have no code for indexes.
The price: the loads of all partitions share the segment's version counter. They therefore join one group, and a transaction that stalls in one partition holds up the others until loads stop writing the segment, after 5 s.

A segment has its table's id, and only `MetadataImage.getTableOf` gives it another schema. As a table of its own in `other_table_ids`, it would have needed exceptions in labels, lineages, name checks, gates and two-phase loads.

### A commit that skips the index is accepted

The plan was to refuse a commit that lacks its companion writes. But a streamed load cannot be repeated by the coordinator, and the second phase of a staged pre-commit cannot be refused at all, so
`CREATE INDEX` would have failed the first and waited for the second, which a Flink job nearly always has.

Instead a commit lists the companions that it *has* maintained. For any other, replay stores the new version of each written partition as a *missed version*. Queries scan such a partition, and a job reads it at that version
or later and then clears the mark, unless a later version was missed meanwhile. `CREATE INDEX` is the same thing: it marks every partition that has rows. So a write path that knows nothing of indexes is slow, and never wrong.
The same rule lets a load proceed when the segment is dropped or has no live majority.

The redo log of an online rewrite fits it: another kind of `Companion`, whose segments get the partition's writes. A missed version above that of the copy then means that the copy starts again, and the switch requires that there is none.

### Smaller choices

| Question | Chosen | Rejected |
|---|---|---|
| A write that omits the column | NULL and the stored default have no entries, and a query for them scans | An entry with the default for each such row. Partial updates of other columns would then write the index too, and a default is rarely selective. |
| The value in an entry | A 64-bit hash; an integer is its own | The value: up to 1 MiB, and a schema for each type. The scan checks the predicate anyway. |
| Key model | AGGREGATE without values, so a repeated upsert or build adds nothing after compaction | DUPLICATE |
| Reading entries | A direct stage with a row limit, before the plan is fragmented | A semi join in the logical plan. It needs a table that the catalog can resolve, cannot leave out single partitions, and would run as a join when the value is frequent. |
| Seeking | One scan for each partition with entries, with only its own keys | One list of all keys: each tablet seeks to every key of a list. |
| Remembering frequent values | By the values | By the query's shape, as for joins. Two frequent values in a row would make the next look-ups scan. |
| Export and recovery | The manifest lists only the indexed columns. The master drops the old segments and builds again. | Listing segments. A recovery derives versions from the nodes, and would have to prove that entries and rows agree. |
| `ADMIN DISCARD LOST ROWS` | Purges the indexes that the transaction wrote, which are built again | Marking partitions: a build's own transaction can be the one that lost rows. |
