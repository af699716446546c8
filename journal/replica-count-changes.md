# Changing the replica count

## Problem

The replication factor was fixed at creation. Repair already adds and removes replicas until a tablet has that many, so changing the number looked sufficient.
But the same number is the lower bound of a majority (S9). Raised from 1 to 3, it would demand two of one replica, and stop every load until the clones were done.

## The design (feature level 4)

A partition has two numbers. Its definition has the *target*, which repair approaches. Its layout has the factor that bounds majorities.
Replay lowers that one at once, and raises it whenever every tablet has more voters. In between, a majority is that of the voters, as during a move.

| Question | Chosen | Rejected, on paper |
|---|---|---|
| Which number the layout keeps | The bound. Adoption, redo logs and writers read it unchanged. | The target. Repair would have been unchanged, but a recovery would have demanded replicas that never existed. |
| The unit of the bound | The partition | The tablet: an array more in each layout, snapshot and manifest. A tablet that is ahead and loses voters falls back to the old count's promise, and no lower. |
| Partitions when the table's default changes | Replay writes the old default into each | Leaving them at 0. `TRUNCATE` and `INSERT OVERWRITE` copy the definition, and would have changed the count. |
| A streaming load that a new voter has missed | The promotion waits for it, by its pins. So does the removal of a surplus replica that it needs. | Failing it. From one voter to two the majority doubles, so every such load would fail. |
| Pre-commits | Nothing new: a removal already needs a remaining majority with each staged one. | |

**Shared redo logs** were chosen by the table's factor, and placed like any partition of their first load. With factors for partitions, a load with three replicas could have waited in a log with one.
Each part now goes to a log of the highest factor among its partitions, and a writer leaves a log whose factor is lower than a part's.

## Bucket counts

Partitions could already differ in their bucket counts, so routing, joins, indexes and the key index needed no change.
`BUCKETS AUTO` takes the largest of the last seven loaded partitions, because the newest are still filling and daily sizes have a weekly cycle. It follows no trend, and was tested only by its arithmetic and on an empty table.

## Evidence

`ReplicationChangeTest` goes from 3 replicas to 1 and back under small loads, with a journaled, a logged and a staged pre-commit open across each change. No load fails.
By hand, two small tablets had completed each direction when they were listed 8 s later. No fault was injected during a change of a loaded partition, and no large one was timed.

## Not done

- The statement checks the number of nodes, but not their free space or replica limits. Repair then leaves the tablets that have no room below their target.
- The redo log of a *staged* pre-commit has the factor of one of its partitions, which may be the lowest.
