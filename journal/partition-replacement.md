# Replacing partitions without losing a load

With `DELETE` and `INSERT`, a dashboard read an empty day in 9 of 45 polls. One command now swaps partition ids. A temporary
partition is an ordinary one in a separate index of its table, so repair, publishing and snapshots needed no change.

| For a load that commits during the replacement | Verdict |
|---|---|
| Discard it | An acknowledged load vanishes silently. |
| Hold loads back | A long query would stop ingestion. |
| Refuse the replacement | Chosen. A partition that is loaded continuously cannot be overwritten. |

`OverwriteRaceTest` overwrites a table with its own rows beside plain, journaled and staged loads. In one run, 11 overwrites
succeeded, 3 of 60 loads got a retryable failure, the other 57 were stored once, and 2,123 polls missed no row.

`WITH LABEL` is refused: the load would take the label, and a retry after a failed swap would be told that it was done.
