# Heat moved the replicas of a dropped table without a limit

- **Found by** the [test of placement](../placement-test.md), by reading.
- **Cause.** `RowSizes` looked the table up among the live ones, and gave a table in the recycle bin the size 0. Its heat fades for a minute, so replicas that had been too large to move were all moved, outside the budget of bytes.
  The same lookup gave an index segment all columns of its table: 50 instead of 3 for a wide table with one key column.
- **Fix.** It takes the columns from `MetadataImage.getTableOf`.
- **Tests.** `HeatPlannerTest.copiesNoLargeReplicaOfDroppedTable` and `estimatesIndexSegmentByItsOwnColumns`.
