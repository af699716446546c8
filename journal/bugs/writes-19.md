# WRITES-19: a load across a replacement of its table was not retryable

Found by an independent tester (a model) of the core. After `REPLACE WITH TABLE` without a swap, a partial update got `TABLE_NOT_FOUND`, so
the Kafka connector's load was not repeated.

**Cause.** Lookups and automatic partitions find the table by its id.

**Fix.** Once a Stream Load has begun, that error becomes `TRANSACTION_ABORTED`.

**Cost.** None.

**Test.** `OpenLoadCatalogChangeTest.lookupInReplacedTableFailsRetryably`.
