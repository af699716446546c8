# `REPLACE WITH TABLE` discarded the loads since the copy

- **Found by** an independent tester (a model), who followed the manual's advice for a type change under live loads, and lost 8 of 35.
- **Symptom.** After `INSERT INTO b SELECT * FROM a`, a load into `a` and the swap, the load's label said `VISIBLE` and its rows were gone.
- **Cause.** The new table inherits the labels, and nothing compared the two tables.
- **Fix.** `TableSwapCheck` refuses the swap unless it has `discard_concurrent_loads`. From level 4 each partition has the journal index at which its first load
  *began*, which for `INSERT ... SELECT` is the snapshot that it read, and the index at which its last load became visible.

| When did the copy begin? | Verdict |
|---|---|
| When the new table was created, as for `REPLACE PARTITION` | Refuses the safe order: create, pause the loads, copy, swap. |
| At its first commit | Misses the loads during the copy, which are most of the lost ones. |
| At the snapshot of a statement that read the old table | Misses copies through a client or a third table. |
| **When its first load began** | Chosen. `TRUNCATE` resets it, since it replaces the partitions. |

Loads from before the old table got its name do not count, so two tables can alternate. An empty new table is no copy, so a table can be rotated.

- **At level 3** the master compares update times, which misses a load during the copy if none follows it. Adopted rows have no time, so their swap is refused.
- **Cost.** A program that loads the staging table first and the live table afterwards, on purpose, now needs the property.
- **Test.** `DiscardedLoadTest`, `replacement.test`.

## Two writes that the check missed

Another independent tester (a model) found both before the release. With one load beside each `CREATE TABLE AS SELECT`, 11 of 40 swaps were accepted and lost it.

| Write | Cause | Fix | Test |
|---|---|---|---|
| A load while `CREATE TABLE AS SELECT` created the copy's replicas | The query read the statement's snapshot, but its load named the later image that had the new table. | The load names the statement's snapshot. | `ConcurrentStatementTest` |
| `REPLACE PARTITION`, the end of an `INSERT OVERWRITE`, or `RECOVER PARTITION` after the copy | The partition's last load had become visible before the copy, although no query could read it yet. | Installing or recovering a partition sets its last load index. | `replacement.test` |

## The sources of a copy

Reading the check showed three more losses, and `table-swap.test` reproduced each. It failed before the fix.

| Case | Cause | Fix |
|---|---|---|
| A copy that stored no row | It writes no partition, so nothing had its index. | The table keeps the sources of such copies until it is truncated. |
| A copy through a third table, or one that is overwritten from itself | Only the last stage had an index. | A load journals, for each table that its plan scans, the index of its snapshot, and inherits that table's own sources (`CopySources`). |
| `TRUNCATE`, `DROP PARTITION` or an empty overwrite after the copy | Only live partitions were compared. The swap returned the removed rows. | The check also reads the recycle bin, and the index of the last purge. |

| How to keep the sources | Verdict |
|---|---|
| One inherited index for each table, without ids | A live table that was once a copy would make each later copy look as old as itself. |
| A command before or after the load | Before, a failed copy blocks the swap. After, a crash loses the record. |
| By table | An overwrite or `RECOVER PARTITION` would need rules of its own. |
| **By partition, in the commit** | Chosen. Loads without a query have no such field. |

The check also refused catch-up copies that lose nothing. The first idea was to compare each partition with the first load of its counterpart. That loses a row in a copy
by chunks: the first chunk has no row for a partition, a load adds one in that chunk's range, and the second chunk is the first to write the partition.
So a counterpart counts by itself only if it was overwritten or truncated after the write, and filled again. An `INSERT` of only the new rows is still refused, since its filter cannot be checked.

## A copy that was not yet visible

An independent tester (a model) noticed that `REPLACE PARTITION` refuses a replacement with an invisible commit, and the swap did not. With two of the copy's three nodes paused,
its commit replied `COMMITTED`, the swap was accepted, and `COUNT(*)` fell from 100,000 to 0 until the nodes resumed. The swap is now refused until the copy is visible,
unless the replaced table has had no load. `DiscardedLoadTest.refusesSwapUntilCopyIsVisible` failed before the fix.

## Three ways to move the start of a copy

An independent tester (a model) [found these](../table-swap-test.md) on a real cluster. Each unforced swap was accepted and lost an acknowledged row. `table-swap.test` has them.

| Case | Cause | Fix |
|---|---|---|
| The copy found rows only in `p1`, a load wrote `p1` and `p2`, and the user copied `p1` again, as the error advised | The copy's start was the earliest of its present partitions, so it moved past the load into `p2`. | A table keeps the sources and the first load of the partitions that it loses, until a `TRUNCATE` or an overwrite of all its rows. |
| Two copies, with a load between them; the newer one was swapped in, and then the older | Loads from before a table got its name did not count. | A swap passes on the index of the last load under that name. A swap back is exempt. |
| A copy from a client was overwritten from itself | It had no source to inherit, and the new partitions had a later first load. | A load that reads its own table inherits that table's first load. |

Refusing every copy that is older than the last swap would have needed no new field. It would also have refused a daily rotation through a backup table, which loses nothing.

- **Remains.** A copy through a file or a client counts from its first load, because no query names its source. So does one through a third table from a table that has since been replaced. A partition that both tables dropped with `FORCE` is refused.
