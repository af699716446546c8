# Test of look-up joins and key filters

An independent tester (a model) read [look-up joins](look-up-joins.md), [key filters](key-filters.md) and the radix sort, and then tried them through SQL and Stream Load on
1 to 3 coordinators and 3 nodes. No answer was wrong, and no write was lost.

## Found

- [A key list for each tablet repeated the other conditions](bugs/tablet-key-list-size.md). That failed ordinary queries, and could exhaust the heap of all nodes.
- [A failed background check kept the key filters and keyed views](bugs/partial-cache-drop.md). The check now covers the filters too.

## Tried without a find

| Trial | Size | Compared with |
|---|---|---|
| Generated inner, outer, semi and anti joins, scalar subqueries and top rows, over aggregates, windows and unions with NULL keys. Between them `UPDATE`, `DELETE` and `INSERT ... SELECT` with joins | 1,381 queries, 723 writes, 3,670 look-ups. Of 306 explained plans, 107 ran an input first. | SQLite |
| All pairs of 15 key types; NaN, JSON, long strings and invalid UTF-8 in the small input | 264 queries | The same query above a `LIMIT`, which no key passes |
| Self joins whose sum is 0 at every version, while loads move the joined row to another key and partition, and nodes pause | 7,512 queries, 1,308 loads | The invariant |
| The same with two-phase loads, while a node is decommissioned | 6,419 queries, 897 loads | The invariant; 41 background checks on one coordinator were equal |
| Filters of all three key models across `TRUNCATE`, `INSERT OVERWRITE`, a replaced partition, the recycle bin, renames, a bulk load, and the loss of the master with a node; a table swap for two models | 12,555 queries. All 279 sampled plans pruned. | An uncached scan |
| Concurrent `UPDATE ... WHERE k IN (SELECT ...)` | 164 statements | The sum of the increments |
| 60 concurrent joins of 9,375 rows on 11 columns | Twice | The row count; no process ran out of memory |

Feature level 3, export and recovery, and a full result cache were not tried. The radix sort was only read.

## The collapse from a cold start

It did not recur in two runs of `selective` at scale 0.35 on 12 cores of a shared machine, although busy loops competed for those cores during the warm-up.

| Busy loops | Queries in the window | p50 / p99 in ms |
|---|---|---|
| 36 for 25 of 50 s | 0 of 26,380 failed | 5 / 31 |
| 24 for 45 of 50 s | 0 of 41,958 failed | 3 / 20 |

The collapsed run had lost 36% of the machine to other tenants during its window, against 3% in the first of these. It also preceded several changes of the cache. Either may explain it, and neither is proved.

Both runs show a waste at the start. Each coordinator builds the outer view of `portal_join` for all customers, and gives it up as too large (245 MB) only 20 to 28 s into the warm-up. The index that then serves the join is built
afterwards. In the second run, three joins of the warm-up failed with `VERSION_COMPACTED`, since the benchmark's nodes retain versions for 20 s instead of 600. Projecting a view's size from the first steps of its build is the next thing to try.
