# WRITES-8: a DELETE removed half of a load

Found by an independent tester (a model) of the write path. A load wrote to an old partition and to one that was added while the
DELETE ran. Only its rows in the old one were deleted.

**Cause.** The DELETE detected such loads by the empty partitions of its snapshot, which lacked the new one.

**Fix.** The commit lists the partitions that it knows. The master adds every other one, including recovered ones, as a read
version, so replay refuses the DELETE at any feature level. The statement then runs again.

**Cost.** One more attempt if a new partition gets its first load during a DELETE.

**Test.** `CommitCheckTest.refusesDeletionOnlyAfterLoadIntoUnknownPartition`; `ConcurrentWriteTest`, which is tagged `long`.

**What remains.** The master and the statement's coordinator must both be upgraded.
