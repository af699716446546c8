# HISTORY-8: a master's clock ended a running INSERT OVERWRITE

Found by an independent tester (a model) of recorded histories. A master whose clock was ahead dropped the statement's temporary
partitions.

**Cause.** Their expiry was a time by the statement's coordinator.

**Fix.** From level 3 it is a duration, which each master measures from when it first sees the partition.

**Cost.** A failover delays the cleanup after a dead coordinator.

**Test.** `CatalogChangeRaceTest.temporaryPartitionExpiresByTimeoutInsteadOfClock`.

**What remains.** At level 2 the statement still fails, and changes nothing.
