# UPDATE without lost updates

`UPDATE t SET n = n + 1` reads on one coordinator and commits later, while loads arrive through all of them.

| Option | Verdict |
|---|---|
| Write back without a check | Loses concurrent updates, and can bring a deleted row back. |
| Lock the table at the master for the whole statement | Every UPDATE would stall the table's micro-batches, and a dead coordinator would hold the lock. Not built. |
| Commit only if the versions that were read are still the latest | Never delays a load, but starves on a table with several commits a second. |
| The same, and after a conflict the master holds the table's commits for at most 2 s | Chosen. |

The statement writes only the keys and the assigned columns, as a partial update. The first version named every partition
of the table as read, so a correction to last month conflicted with today's loads; now it names those that remain after
pruning. A predicate DELETE is pruned in the same way, since it costs a rowset on every tablet that it touches.

Nodes ignore a row whose sequence value is lower than the stored one. An UPDATE that lowers it would report rows that
did not change, so it is refused.

The test runs 30 increments from three coordinators against 30 inserts into the same partition, and expects exactly 30.
The remaining limit: an UPDATE whose read of the partitions under continuous load takes more than 2 s fails, and changes nothing ([RC4](bugs/rc4.md)).
