# WRITES-3: a fenced INSERT OVERWRITE wrote by an older snapshot than it read

Found by an independent tester (a model) of the write path. DDL or a new partition during its wait erased a column, counted a load
twice or overwrote another table.

**Cause.** The statement resolved its target before `LoadFence` took a new snapshot.

**Fix.** It resolves the table, the columns and the partitions again after the wait.

**Cost.** A partition that appears during the wait is not fenced, so a further load into it fails the statement with error 1213.

**Test.** `FencedOverwriteTest`.
