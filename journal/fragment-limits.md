# Queries that can stop a storage node

## Problem

The frozen engine limits one function's result to 4 MiB and one call's arguments to 16 MiB, but not nested calls. 60 levels of
`least(lpad(s, 1040000, 'x'), ..., inner)` hold 840 MB for one row. Six such queries exited all three replicas of a tablet, because
hedging and failover sent them on. The coordinator runs the same engine, above an aggregate and in a load's headers.

## Options

| Option | Verdict |
|---|---|
| `memory_limit_bytes` in the request | The node does not count this memory. |
| Limit the nesting depth | BI tools nest `IF` and `REPLACE` dozens of times. |
| Charge 4 MiB for every computed string | It refuses those queries from 32 levels on. |
| Bound each string's length, and follow the engine's order of evaluation | Chosen: `PlanCost`. |

A vector has two bounds, its bytes per row times 2,048 rows and the engine's own limit. The smaller sum counts. The first one knows that
the branches of a conditional get different rows, which admits 55 nested `IF`s. Reading the engine showed a second uncounted cost:
each `LIKE` keeps its last pattern at five bytes a character, so 300 computed patterns would hold 1.5 GB.

A limit for one query is not enough, since 64 small queries run at once. Plans above 8 MiB share one budget of 128 MiB in
`admission`, so three coordinators put at most 384 MiB of them on a node.

The estimate is not stored with the cached plan, because lengths and patterns are parameters of that plan. It takes 0.7 to 1.2 µs
for a filtered group-by.

| Three nodes of 1 GiB, 8-core VM | 0.1.0 | Now |
|---|---|---|
| 60 levels, 6 connections | No node left after 5.6 s | Refused in 0.6 s |
| 7 levels, just below the limit, 24 connections | Not run | All answered in 5.9 s |
| 1 level, 100 connections | Not run | All answered in 2.7 s |

**A wrong guess.** A sort copies its batch, so a constant of 1 MB or one long row joined to 2,048 others looked like 2 GB of uncounted
memory. Commit df1225b modeled that. On 0.1.0 both queries got a clean `MEMORY_LIMIT`, because the engine reserves before it copies,
and 66c0752 removed the model.

## Time for one row

A search can compare its whole pattern at each position, and a node stops only between batches. The limit of 2^30 bytes for a row is
loose on purpose. A chain of `replace` calls that expand abbreviations has the same bound as one that really grows to 1 MiB, and 55 of
them must run.

## Resending

A query must survive one node's failure, so lost work is sent once more. If the same tablet is lost with a second node, or workers are lost in two
executions of a shuffle, the query fails. Counting lost nodes alone would fail every wide query when a rack goes down. Heavy plans
are never hedged.

## What remains

- Stored strings are assumed to have at most 512 bytes. That holds for memory, since a scan returns fewer long rows at a time. It does not hold
  for time: searching one stored megabyte in another is still quadratic.
- A filter near the limit can occupy a node's thread for 2,048 rows after its query has ended.
- Plans below 8 MiB take no share of the budget, and neither do the expressions of loads. Each observer adds a budget of its own.
- A plan that is not heavy can still be hedged to all replicas before the first one fails.
