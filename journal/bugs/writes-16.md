# WRITES-16: two slow uploads stalled every load of the Kafka connector

**Found by:** an independent tester (a model) of the write path. The fix of [RA1](ra1.md) caused it.

**Symptom:** While two loads that declared 1 GiB each were sent slowly, each other load of the connector waited for half of its
timeout, and then ran without a copy. The spool was almost empty.

**Cause:** `SpooledLoadBody` reserved the whole `Content-Length` before it read a byte.

**Fix:** `SpoolSpace` counts bytes as they arrive. A body grows only while its whole remainder fits, so partly copied bodies cannot
deadlock. Bodies above 16 MiB leave 128 MiB to smaller ones.

**Cost:** A load may now wait in the middle of its body, and keeps its buffered rows meanwhile. The largest body that can be
repeated is 1,920 MiB instead of 2 GiB.

**Test:** `KafkaConnectorRouteTest.declaredLengthsOfSlowUploadsLeaveSpoolToOtherLoads`, and `SpoolSpaceTest` for the new class.

**Remaining:** There is no share for each table or user. Loads still wait once others have really sent enough to fill the spool.
No fix was tried: `SpoolSpace` has one counter, and is told neither the table nor the user.
