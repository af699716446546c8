# WRITES-14: an open JSON load ignored MODIFY COLUMN

Found by an independent tester (a model) of the write path. It rounded DATETIME keys to the old precision, and rejected strings that
fitted.

**Cause.** It compared only column ids.

**Fix.** It fails with the retryable `CONFLICT` if a precision has changed, a `JSON` column has become text, or a column has gained
`DEFAULT CURRENT_TIMESTAMP`. It also does if it rejects a row after a length has changed or a column was dropped.

**Cost.** Such a load is repeated.

**Test.** `OpenLoadSchemaChangeTest.failsRetryablyIfValueWasConvertedForOutdatedColumn`.

**Unchanged.** Loads with a fixed list of fields, such as CSV, keep the types that they started with, as the manual says.
