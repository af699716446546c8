# WRITES-14: an open JSON load ignored MODIFY COLUMN

Found by an independent tester (a model) of the write path. It rounded DATETIME keys to the old precision, and rejected strings that
fitted.

**Cause.** It compared only column ids.

**Fix.** It fails with the retryable `CONFLICT` if a precision has changed, or if it rejects a row after a length has changed.

**Cost.** Such a load is repeated.

**Test.** `OpenLoadSchemaChangeTest.failsRetryablyIfColumnIsWidened`.
