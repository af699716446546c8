# WRITES-12: partial updates grew a row beyond a protocol frame

Found by an independent tester (a model) of the write path. After 18 updates of 1 MB, `SELECT *` of the table failed.

**Cause.** Only the columns of one write were bounded.

**Fix.** If a table's string columns can exceed 15 MiB together, a partial update or an aggregating load with a long value looks up
its key, and is rejected above 12 MiB (`RowSizeRule`). A value is long if it exceeds 3 MiB divided by the number of string columns,
so the others cannot fill the frame.

**Cost.** One lookup for each batch with such a value. Rows of 12 to 16 MiB were accepted before.

**Test.** `WriteOutcomeTest.keepsRowReadableThatSeveralWritesFill`.

**Second fix.** The lookup missed concurrent and pre-committed writes, and the load's own earlier rows. A load now tracks its long values by
key hash and column (`EnlargedRows`), and sends them with its commit. The master adds those of concurrent writes, and refuses the commit
retryably above 12 MiB (`KeyConflicts`). Its state is soft, so such a load also fails if it spans a failover, or meets an inherited pre-commit in its partition.
Tests: `KeyConflictTest.keepsRowReadableThatPrecommitsFill` and `rejectsRowsOfOneLoadThatFillOneKey`.
