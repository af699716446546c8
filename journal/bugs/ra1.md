# RA1: the Kafka connector lost a buffer when the spool was full

**Found by:** the project's own review of the connector; see [kafka-connector.md](../kafka-connector.md).

**Symptom:** With 2 GiB of bodies spooled, a further load was read without a copy. A refusal then reached the connector, which
discards its buffer.

**Cause:** `SpooledLoadBody` never waited for space.

**Fix:** A load reserves its `Content-Length` before it reads a byte, and waits for up to half of its timeout. After that it runs
without a copy, as before.

**Cost:** Loads wait while the spool is full.

**Test:** `KafkaConnectorRouteTest.loadWaitsForSpaceInFullSpool`.

**Full disk:** If `java.io.tmpdir` takes no more bytes, the copy continues in up to half of `max_load_memory` (`SpoolFile`).
`repeatsLoadIfSpoolDirectoryIsUnwritable` was written with that fix.

**Not fixable here:** The connector discards its buffer before it sends it, so without `max.retries=0` any failure loses it. A dead coordinator sends
no reply. An invalid row must fail, or `Success` would be false. A body that fits neither disk nor heap cannot be repeated. Repeating without a
timeout was rejected: the load of a sender that vanished without a close would overwrite its successor's rows hours later.
