# WRITES-12: partial updates grew a row beyond a protocol frame

Found by an independent tester (a model) of the write path. After 18 updates of 1 MB, `SELECT *` of the table failed.

**Cause.** Only the columns of one write were bounded.

**Fix.** If a table's string columns can exceed 15 MiB together, a partial update or an aggregating load with a long value looks up
its key, and is rejected above 12 MiB (`RowSizeRule`). A value is long if it exceeds 3 MiB divided by the number of string columns,
so the others cannot fill the frame.

**Cost.** One lookup for each batch with such a value. Rows of 12 to 16 MiB were accepted before.

**Test.** `WriteOutcomeTest.keepsRowReadableThatSeveralWritesFill`.

**What remains.** The lookup is no condition of the commit. Concurrent or pre-committed writes, or rows of one aggregating load,
that together add several MiB to different columns of one key can still exceed the frame.
