# Widening a column without a rewrite

## Problem

`MODIFY COLUMN pieces BIGINT` was refused, so a Flink CDC job stopped at the first type change of its source. The advised copy of the table needed a pause of all loads.
A stored column never changes its type (R5), and the nodes cannot change. But a write may list any value columns, and a scan can compute.

## The design (feature level 4)

Each type of a column is a *generation* with its own column id. A write stores the newest one, and its number in a TINYINT *marker*, whose default is 0.
A scan computes `if(marker < 1, cast(old), new)`. A SUM column has no marker, and a scan adds its generations.

A whole row from a writer that knows nothing of the widening is right by itself: it resets the marker to its default. Only two kinds of write can go wrong.

| Write | Why | Rule |
|---|---|---|
| A partial update of the old column | It would keep the stored row's marker, and so be invisible. | A writer that sees the widening adds marker 0. That covers retried groups and the second phase of journaled and logged pre-commits. Any other lists the column in `Commit.unmarked_columns`, and replay refuses it. The widening is refused while a staged pre-commit lists it. |
| A delete predicate on it | Newer rows lack the old column, and would be tested with its default. | The same list. After the widening the statement is refused, since a transaction has one predicate on a tablet (W5). |

Only the chosen options were built.

| Question | Chosen | Rejected |
|---|---|---|
| Where a column becomes stored columns | As a request leaves: `StoredPlan` in `RemoteFragment`, and `StoredWrite` in `LoadTransaction` | In the planner, as a projection. Deltas, the key index, arrangements, key look-ups and key filters build their own scans, and each would have had to learn about markers. |
| How that place knows the generations | The `Column` message carries them, in a field that the frozen protocol does not define and that no node receives | A look-up in the image. A cache's scan can use an older image than its columns come from, and a column can be dropped meanwhile. A miss would silently read one generation. |
| The id of the widened column | A new one, so every cache, index and plan sees another column | Keeping it. Each cache that compares ids would have mixed two types. |
| Markers | One number for all generations | A flag for each: a late partial update of a middle generation would have to clear flags that it does not know. None, with `coalesce`: it cannot tell a written NULL from an older row. |
| An older write's rows in the cache | They count as a gap, and the entry is read again | Converting them. A delta's old column is also filled with defaults for newer rows, so having it does not mean that it can be converted. |
| An older write and the new index | It leaves a missed version, which the index's job completes | Converting its values for the entries |
| The predicate of a scan | It stays in the scan, with the expression in place of the column | A filter above it. That reorders conjuncts, of which one may guard another against an overflow. |
| An omitted `DEFAULT` | It stays | Refusing, which was built first. The connector's call for a type change can omit the default. |

MIN, MAX and REPLACE_IF_NOT_NULL need a rewrite: a write folds the default into each generation that it omits.
A partition's sum bound stays valid, since it only grows, and the old generation's share of the new limit is smaller.

## Measurements

One coordinator, three nodes, and a duplicate table of 4.5 million rows in three tablets, with the result cache off. Each figure is the nodes' CPU time for one query in ms, from the last of three rounds.
The machine was shared and overloaded. A third of the rows has the newest type; with three generations, each has a third.

| Query | One generation | Two | Three |
|---|---|---|---|
| `sum(v)` | 48 | 115 | 159 |
| `count(*) WHERE v = ?` | 33 | 125 | 178 |
| `max(v) GROUP BY g` | 84 | 151 | 201 |
| A look-up by key, in wall time | 2.3 | 2.4 | 2.6 |

So a widening costs a scan 15 to 20 ns for each row, which is more than reading the column. The node's `if` copies each branch's values, unless every row of a batch takes the last one.
Those figures are from the first version, whose last branch was the oldest generation. It is now the newest, because dashboards read recent rows:

| Query | One generation | Two | Three |
|---|---|---|---|
| `sum(v)` of the newest third | 36 | 60 | 60 |
| `sum(v)` | 47 | 126 | 166 |
| `count(*) WHERE v = ?` | 39 | 151 | 190 |

Recent rows no longer pay for a further generation, but still cost 16 ns more each, which is more than expected. The first query was not run on the first version, so the change's own gain is unknown.

The statement took 22 to 30 ms, including the start of the `mysql` client. Inserting 1.5 million rows took 0.7 to 1.0 s with or without a marker.

## Evidence

`LiveChangeModelTest` applies the same writes to an altered table, and to one that has the widest type from the start. It widens three times, and also reorders the columns and changes the replica and bucket counts:
within a load's body, within that of a two-phase load, and between the phases. It does so for three sizes, whole and partial rows, and five kinds of column, which makes 21 cases.
Each then merges the generations by a rewrite. Two cases run by default. The tag `long` has all 21, which took 250 s on a shared machine.

Three defects were injected, one at a time, into a run of those two cases:

| Defect | Failing cases |
|---|---|
| A late partial update gets no marker | The one with partial updates |
| The cache reads an older write as if it had omitted the column | Both |
| An older write counts as maintaining the new index | Both |

[An independent test](live-changes-test.md) added widenings to the simulator, and lets open JSON loads follow them.

## Not done

- `DELETE` on a widened column of a duplicate table. If the matching rows of each tablet have one generation, a scan could find that, and choose the predicate.
- A partition that was created after the widening still reads all generations, because an older pre-commit may write to it.
