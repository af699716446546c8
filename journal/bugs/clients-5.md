# CLIENTS-5: a load was repeated after its sender had gone

**Found by:** an independent tester (a model) of the clients and connectors.

**Symptom:** A refused Kafka load of 2.5 MB committed over 35 s after its connection was closed, and overwrote the successor's
rows.

**Cause:** The connection stops reading while the body's buffer is full, so the close stayed unread behind the body.

**Fix:** `SpooledLoadBody` copies the rest of the body before it waits for the next attempt. Every attempt also fails at the end
of the body if the sender has closed. If the body could not be copied earlier, as before authentication, that check waits 200 ms
for the close.

**Cost:** A sender that is recognized as the connector can no longer half-close its connection before the reply.

**Test:** `KafkaConnectorRouteTest.largeBodyIsNotLoadedAfterSenderHasClosedConnection`.

**Remaining:** An attempt that has read its body before the close still commits within `load_commit_timeout`, like any load whose
connection is lost. A sender that vanishes without closing is not noticed.
