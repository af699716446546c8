# Replacing partitions without losing a load

With `DELETE` and `INSERT`, a dashboard read an empty day in 9 of 45 polls. One command now swaps partition ids. A temporary
partition is an ordinary one in a separate index of its table, so repair, publishing and snapshots needed no change.

| For a load that commits during the replacement | Verdict |
|---|---|
| Discard it | An acknowledged load vanishes silently. |
| Hold loads back | A long query would stop ingestion. |
| Refuse the replacement | Chosen as the default. |

`OverwriteRaceTest` overwrites a table with its own rows beside plain, journaled and staged loads. In one run, 11 overwrites
succeeded, 3 of 60 loads got a retryable failure, the other 57 were stored once, and 2,123 polls missed no row.

`WITH LABEL` is refused: the load would take the label, and a retry after a failed swap would be told that it was done.

## A partition that is loaded continuously

With that rule alone, today's partition could never be overwritten.

| Option | Verdict |
|---|---|
| Retry under the 2 s hold of `UPDATE` | Too short. If the query does not read the partition, the retry also drops the load that caused the conflict. |
| Copy the later loads into the new partition | What users would like best. Nodes cannot scan a range of versions, and deltas are best effort. |
| Write later loads to both partitions | Wrong for UNIQUE tables, where the overwrite's older rows would commit last and win. |
| Reject loads by a journaled flag | A dead coordinator would block them until the statement's timeout of four hours. |
| **Reject loads under a lease of 10 s at the master** | Chosen, as `overwrite_rejects_loads` |

The lease is soft state and needs no record: if a failover loses it and a load commits, replay refuses the replacement as before. Second
phases pass, and the statement waits for them before it takes its snapshot. It is off by default, because one statement should not
fail a table's loads unless its author asks for that. With it, no overwrite of `OverwriteRaceTest` fails, and exactly the acknowledged loads are stored.

`PARTITION (*)` creates each temporary partition when its first row arrives, which makes 300 partitions take 2.6 s instead of 0.9.
