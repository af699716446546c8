# A backfill older than `dynamic_partition.start` disappeared

- **Found by** an independent tester (a model).
- **Symptom.** `ADD PARTITION` and `INSERT` succeeded, and 0.7 s later the partition was in the recycle bin. Doris's remedy, `reserved_history_periods`, was refused.
- **Fix.** `ExpiredPartitionCheck` refuses a command that gives a table such a partition, and the first load into one. `CREATE TABLE` still accepts them, since
  yesterday's `SHOW CREATE TABLE` lists one. The reserved periods work from level 4, because an earlier master would stop maintaining the table.
- **Why only the first load.** It spares other commits the parsing of the properties, and a `DELETE` over all partitions does not fail around midnight. A partition that
  expires with rows in it is the retention that the user asked for.
- **Test.** `DiscardedLoadTest`, `DynamicPartitioningTest`, `replacement.test`.
