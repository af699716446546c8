# WRITES-21: a repeated load got `Success` for another request's label

Found by an independent tester (a model) of the core. After an outage, the Kafka connector's reply lost the notice that the rows were
truncated.

**Cause.** Every repetition took a duplicate for its own earlier attempt.

**Fix.** It does so only after an attempt that may have committed.

**Cost.** None.

**Test.** `KafkaConnectorRouteTest.repetitionOwnsTakenLabelOnlyAfterUnknownOutcome`.
