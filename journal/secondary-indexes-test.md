# Independent test of secondary indexes

An independent tester (a model) read [the mechanism](secondary-indexes.md) and the code that reads a commit's partitions, and drove real processes through SQL and Stream Load.
The machine was shared, with load averages of 30 to 70.

## Finds

| Find | Outcome |
|---|---|
| An index on the sequence column missed a row: a wrong answer. | [Fixed](bugs/index-sequence-column.md) |
| An index failed loads that would have succeeded without it. | [Fixed for grouped loads and `DROP INDEX`](bugs/index-fails-loads.md) |
| Entries were outside the memory budgets. | [Fixed](bugs/index-entry-memory.md) |
| A table without key columns stored an index that no query used. | The clause now has no effect, with a warning. |
| A stuck partition stops the other partitions of its table. | [Fixed in part](bugs/index-stalls-partitions.md) |
| `SHOW DATA` and `SHOW TABLETS` omit segments, and `ADMIN CHECK TABLE` does not list them. | Open |

### A stuck partition stops the others

A table with `replication_num=1` had three partitions on three nodes. The node of partition `a` was paused between a load's commit and its publish.

| | First load into `b` | Second load | After `DROP INDEX` |
|---|---|---|---|
| Without an index | `Success` at once | `Success` | |
| With one | `Publish Timeout` after 10 s | Refused: `b` has stayed at its version | The first becomes visible, and the next succeeds |

The load into `b` took the segment's next version, and so waits for that of `a`. With three replicas it takes two failed nodes. No data is lost, and no answer is wrong.
[Promise 5](../docs/promises.md) had said that only partitions with a common transaction wait. It now names indexes too. The first half of the second remedy below has since been built.

| Remedy | Why it was not built |
|---|---|
| The master drops a stalled index. | All look-ups would scan until the whole table is indexed again. |
| A record makes only the segment writes of a stuck transaction visible, and removes them from it. Early entries are harmless. | The likely fix, but it changes replay, the publisher and the simulator's visibility rule. Groups would also have to stop joining loads that share only a segment. |

## What found nothing

| Attempt | Result |
|---|---|
| 15 column types as value, and 13 as key, through CSV, JSON, `INSERT ... SELECT` and a build; keys outside the Basic Multilingual Plane; 2,047 key columns | Equal to a scan. JSON columns were scanned. |
| Renamed and temporary partitions, a renamed table, a widened key, time defaults with partial updates, `UPDATE`, `DELETE`, empty results under joins and aggregates | Equal to a scan, or as expected |
| A user without `ALTER_PRIV`, or with only a view | Refused, and no listing or plan showed the table |
| 60 cycles of `DROP INDEX` and `CREATE INDEX` in 30 s, beside small, streamed and two-phase loads, `INSERT` and `UPDATE` | No error in 1,191 writes and 1,336 look-ups |
| Three coordinators and four nodes for 100 s, with 9 kills and pauses, two-phase loads of three sizes, `TRUNCATE` and a rebuild | 5,080 right look-ups, and a row of each of the 1,469 acknowledged loads was found at the end |
| The master's replacement of a segment, and the purge of the old one | Right. `IndexTest` now covers it. |
| Replay of old records, by reading | Each new branch needs a companion or a new field. |

`IndexTest` passed 20 times in a row under that load. `IndexDifferentialTest` passed 4 times, in 53 to 188 s, before the time ran out.

## The builder's changes to checks

| Change | Verdict |
|---|---|
| `JournalChecker` accepts a write to a purged segment | As strict for every other partition: a purged one that claims a companion id still fails the comparison with the written tablets. It would not notice a build's commit into a purged segment, which the simulator never sends. |
| Odd seeds from 101 on have indexes | Seeds 1 to 100 draw as before. |
| `ManifestRoundTripTest` omits companions and segments | Right, since they are built again. The indexed columns are still compared. |

## Not tried

- A heat move or a decommission of a segment's replicas, an export during a build, and `ADMIN DISCARD LOST ROWS` on real processes.
- A diverged replica of a segment. By the code, it stops the loads of all partitions until `DROP INDEX`.
- The simulator runs neither the build job nor a query through an index. Only the cluster tests cover those.
