# WRITES-30: with `doris.sink.max-retries`, a Spark job succeeded without its failed batch

- **Found by** an independent tester (a model) of the fix for WRITES-29, with Spark 3.5 and connector 25.1.0.
- **Symptom.** After one invalid row, `save()` returned normally. The batch was missing, and another row was stored hundreds of times.
- **Cause.** The connector buffers Spark's reused row without copying it, so its retry sends copies of the current row under a new label.
  It retries after any reply but a success.
- **Fix.** The reply to a failed load sets a cookie that names the task attempt, and `SparkConnectorRoute` refuses that attempt's further loads.
  The task fails, and Spark repeats it from its source.
- **Cost.** The option no longer saves a task from failing, also with a connector that copies its rows.
- **Test.** `SparkReplyTest.refusesOnlyRetryOfSameTaskAttempt`. All six of the tester's real jobs with an invalid row now fail.
- **Remains.** The retry looks like a valid batch if the failure was a lost connection, if it goes to another host, or if the load has no
  generated label: with `group_commit` or `doris.sink.properties.label`. The latter also hides the connector from the fix for WRITES-29,
  because its other headers are those of any Java client. `SparkReplyTest.refusesRetryWithoutCookie` is expected to fail.

## Connector 26.1.0

Its labels end in a sequence number, so it was not recognized, and its failed loads got status 200 and no cookie. The pattern now allows that suffix, and two cases of `SparkReplyTest` failed before.
That release was not run; the label format is from a reading of its source.
