# RE4: Vector duplicated rows, and Logstash retried forever, after `Publish Timeout`

Found by a review of the project's own records.

**Cause.** Their sources accept only `Success`. Vector retries under a new label, as does Logstash with `group_commit`. Otherwise Logstash retries
the taken label, and takes `Label Already Exists` for a failure.

**Fix.** The coordinator recognizes both (`LoadSender`). Once a load of the first kind may have committed, it is repeated under its label until it is
visible. For Logstash's random labels, a duplicate that is visible gets `Success`.

**Cost.** Bodies of the first kind are spooled like the Kafka connector's.

**Test.** `KafkaConnectorRouteTest.senderWithoutStableLabelGetsNoReplyBeforeItsLoadIsVisible` and `onlyLabelOfLogstashCountsAsItsOwnRepetition`.
The real programs were not run.

**Not fixable here.** A connector that loses its connection, or reaches its own timeout, and then sends a new label. Such a request equals a new
batch with the same rows. Labels from after a backup are a matter of [recovery](../../docs/recovery.md).
