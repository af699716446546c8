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
