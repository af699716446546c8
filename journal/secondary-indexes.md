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
The price: the loads of all partitions share the segment's version counter. So that a stuck partition stalls no other, [entries can commit and become visible without their rows](bugs/index-stalls-partitions.md).

A segment has its table's id, and only `MetadataImage.getTableOf` gives it another schema. As a table of its own in `other_table_ids`, it would have needed exceptions in labels, lineages, name checks, gates and two-phase loads.

### A commit that skips the index is accepted

The plan was to refuse a commit that lacks its companion writes. But a streamed load cannot be repeated by the coordinator, and the second phase of a staged pre-commit cannot be refused at all, so
`CREATE INDEX` would have failed the first and waited for the second, which a Flink job then nearly always had.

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

## Measurements

All are single runs on a machine that was shared and overloaded, so the counts and CPU times mean more than the latencies.

**One client,** with one coordinator, three nodes, and 4.5 million rows of 7 columns in 30 partitions of 8 buckets. CPU times exclude the JIT compilers.

| Operation | Wall time | Coordinator CPU | Nodes' CPU |
|---|---|---|---|
| Look-up by tracking number, scanned | 58 ms | 19 ms | 135 ms |
| The same through the index: two fragments, each with one seek | 2.7 ms | 1.6 ms | 1.1 ms |
| `IN` with 100 values, which lie in nearly all partitions | 72 ms | 32 ms | 49 ms |
| `CREATE INDEX` until the job has finished, for each row | 1.1 µs | 1.1 µs | 2.2 µs |
| Loads of 5,000 rows into 3 partitions, for each row, without an index (two runs) | 4.8, 5.1 µs | 4.8, 4.3 µs | 2.3, 2.2 µs |
| With an index on the tracking number | 5.6, 5.9 µs | 4.7, 5.0 µs | 3.2, 3.6 µs |
| With a second one, on the customer | 5.6, 7.9 µs | 4.9, 5.6 µs | 3.9, 4.5 µs |

So an index costs the nodes about 1 µs a row for three replicas, which is half of what these narrow rows cost. A long list saves CPU but no time at this size: it is 30 stages, in which each tablet seeks to all keys of its partition.

**`benchmark production --scenario selective --scale 0.15`,** for 20 s on 12 cores, with 4,900 changed rows a second. Every answer was verified. Latencies are p50 / p99 in ms.

| Indexes on both tables | Queries a second | By tracking number | All queries, p99 | Nodes' cores | Rowsets | Write calls | Node fsyncs |
|---|---|---|---|---|---|---|---|
| None | 61 | 59 / 163 | 140 | 4.0 | 5,032 | 628 | 1,328 |
| Tracking number | 61 | 12 / 35 | 83 | 1.9 | 6,092 | 1,148 | 1,785 |
| Tracking number, on a later build | 454 | 9 / 73 | 153 | 1.6 | 5,892 | 1,102 | 1,626 |
| Tracking number and customer | 454 | 8 / 49 | 108 | 1.9 | 6,876 | 1,105 | 1,599 |

An index added a fifth to the rowsets. The first one nearly doubles the write calls, because a request has one list of columns; further ones share that request.
With the customer index, a customer's list took 15 / 102 ms instead of 6 / 385, and the summary 10 / 68 instead of 5 / 51: seeks are slower than a hit in the result cache, and faster than a miss.
The benchmark keeps only the index on the tracking number.

At scale 0.4, on a build that also had the later work on joins and key look-ups, 1,200 queries a second ran beside 13,200 changed rows with a p99 of 20 ms, and 5 / 21 ms by tracking number. The nodes used 1.3 cores and the coordinators 5.1.

With 61,000 changed rows a second for 25 s, and one query a second:

| Indexes on both tables | Loads, p50 / p99 | Rowsets | Write calls | Nodes' cores | Nodes' disk writes, MB/s |
|---|---|---|---|---|---|
| None | 32 / 94 | 16,312 | 2,040 | 1.09 | 51 |
| Tracking number | 36 / 112 | 19,160 | 3,583 | 1.27 | 71 |
| Tracking number and customer | 40 / 99 | 22,236 | 3,570 | 1.20 | 82 |

The disk writes grow more than the entries' bytes explain. That was not investigated; hashes arrive in random order and into few tablets, which may make compaction rewrite more.

## Evidence

Defects were injected one at a time. The simulator's rule `INDEX` compares the catalog with the requests that the nodes received; it runs 30 seeds with indexes, and ran 50 for this table.
`IndexDifferentialTest` compares answers with those of a whole scan after each of 40 random writes or DDL statements, for five tables.

| Defect | Found by | In |
|---|---|---|
| A commit that skips the index leaves no missed version | Simulator | 9 seeds |
| A write to a purged segment counts as maintained | Simulator | 2 seeds |
| A segment lists only its first partition | Simulator | 12 seeds |
| A new index overlooks recycled partitions | Both | 1 seed, 5 tables |
| The build skips a step's last bucket | Comparison | 5 tables |
| Partial updates write no entries | Comparison | Both UNIQUE tables |
| The index is used for the default value | Comparison | The one table with a default |
| NULL keys are left out of the seeks | Comparison | 5 tables |
| An incomplete partition is read through the index | Comparison | 5 tables |

One run by hand had three coordinators, a writer and a reader. A build of 2 million rows was cancelled and continued. During it and three more builds, one process was killed each time: the job's runner, each other coordinator, and a node.
Each build ended within 8 s of the kill, and all 289 look-ups were right. After `TRUNCATE ... FORCE`, the master added a segment.

**What the tests missed,** and a second reading found. Since a segment has its table's id, the fence of an `INSERT OVERWRITE` covered it, and refused the statement's own commit. And the master's check of concurrent keys took
two commits into different partitions for overlapping. Code that reads the partitions of a commit must ask whether it means segments too.

The first version sought keys in the complete partitions and scanned the others, under a union. A union runs on the coordinator, so a frequent value during a build would have sent a large scan there. Now such a query scans all partitions that the index does not exclude.

## Not done

- The goal's full rate was not run. Neither was a segment of 250 million entries a bucket.
- A join on an indexed column uses the index only if its other input seeks. A scan inside a CTE that is read twice never does.
- A segment that loses its majority after a commit stalls the partitions of that transaction.
- One late load makes the job read its whole partition again. It could read only the rows of the missed versions, if the coordinators still have them.
- A build reads one tablet at a time.
- A partition that is never dropped keeps its segments, with the obsolete entries of all others.
- A segment is placed without regard to its table's nodes, so a load of a small table may write to more nodes.
