# REWRITE-4: two ways for a redo log to change the copy's rows

**Found by** an independent tester (a model) of [rewrites](../rewrites-test.md). Both were found by reading, and shown only in unit tests.

**Symptom.** A flipped bit in a log file would have become stored data, and a file that could not be read would have failed the job.
A `DELETE` that becomes visible after both `DROP COLUMN` of its condition's column and the copy would have tested the column's default, since the copy omits dropped columns.

**Cause.** Spill files have no checksum, and `RowTranslator` accepted any column that the rewrite does not convert.

**Fix.** `RewriteLogFiles` keeps each record's CRC-32C in memory, and removes an entry that it cannot read. A condition on a column that the target lacks has no translation. In both cases the partition is copied again.

**Test.** `RewriteLogFilesTest`, `RowTranslatorTest`.
