# WRITES-29: a Spark job succeeded although its load had failed

- **Found by** an independent tester (a model) of the write path, with Spark 3.5 and connector 25.1.0.
- **Symptom.** With one invalid row, or without a replica majority, `save()` returned normally and the task's rows were missing.
- **Cause.** The connector reports a `Fail` with HTTP status 200 only by interrupting its task, which can finish first. It always notices another status.
- **Fix.** `SparkConnectorRoute` gives its failed loads status 422 or 503, with the cause as the reason phrase, which is all that the connector logs.
- **Cost.** Another Java client with the same content type, and with that label format or an unlabeled chunked `group_commit`, gets those statuses too.
  The body is unchanged.
- **Test.** `SparkReplyTest`, with the connector's headers.
