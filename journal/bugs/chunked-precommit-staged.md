# A chunked two-phase load from a fast sender was staged, whatever its size

- **Found by** an independent tester (a model), whose two-phase JSON load of 2 MB could not follow a widened column.
- **Symptom.** A load without `Content-Length`, as Flink sends it, skipped the shared redo log although it was below `max_logged_load_bytes`. It took a version of its own, and failed retryably at a column change.
- **Cause.** Once 64 KiB of a chunked body are unread, its estimated length is `Long.MAX_VALUE`, which tells the memory pool to expect a long input. `TwoPhaseRows` compared that with the limit as if the sender had declared it.
- **Fix.** Only a declared length rules the log out in advance.
- **Cost.** A chunked two-phase load above the limit now always logs its first 32 MiB and reads them back, as it did when its sender was slow. That was not timed.
- **Test.** `OpenLoadSchemaChangeTest.twoPhaseLoadConvertsItsLoggedRows`, which failed before.

It had hidden two defects of logged loads, because the tests' loads were chunked, and so staged. Both tests failed once the loads were logged.

| Defect | Fix | Test |
|---|---|---|
| A load failed retryably if a rewrite switched its partitions before it had logged its last part. | The log is placed by the partition's successor. | `RewriteInterleavingTest`, kind `LOGGED` |
| A load whose sums needed a look-up was checked one logged part at a time, and refused if those together *could* overflow. | Its rows return to the buffer, and are checked like those of any load of that size. | `LoggedPrecommitTest.checksSumsOfLoggedAndLaterRowsTogether` |
