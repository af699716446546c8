# CLIENTS-9: a repeated load got `Fail`, and its rows appeared

**Found by:** an independent tester (a model) of the clients and connectors.

**Symptom:** The `timeout` of a Kafka load ended during a pause of both followers. For the load without a label, see
[WRITES-4](writes-4.md).

**Cause:** `KafkaConnectorRoute.repeatLoad` returned the last attempt's reply, although an earlier attempt could still commit.

**Fix:** After an unknown outcome, the reply is `Unknown` unless a later attempt confirms the rows.

**Cost:** None.

**Test:** `KafkaConnectorRouteTest.onlyCommitResolvesUnknownOutcome`.
