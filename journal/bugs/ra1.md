# RA1: the Kafka connector lost a buffer when the spool was full

**Found by:** the project's own review of the connector; see [kafka-connector.md](../kafka-connector.md).

**Symptom:** With 2 GiB of bodies spooled, a further load was read without a copy. A refusal then reached the connector, which
discards its buffer.

**Cause:** `SpooledLoadBody` never waited for space.

**Fix:** A load reserves its `Content-Length` before it reads a byte, and waits for up to half of its timeout. After that it runs
without a copy, as before.

**Cost:** Loads wait while the spool is full.

**Test:** `KafkaConnectorRouteTest.loadWaitsForSpaceInFullSpool`.

**Remaining:** Without `max.retries=0`, the connector still loses a buffer if its coordinator dies, a row is invalid, an outage
outlasts these timeouts, or a refusal meets a full `java.io.tmpdir`.
