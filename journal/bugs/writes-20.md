# WRITES-20: an open load rejected the rows of a partition that was added meanwhile

Found by an independent tester (a model) of the core. With `max_filter_ratio`, they were dropped under `Success`.

**Cause.** The load routed by the partitions from its start.

**Fix.** Before it rejects a row without a partition, it reads the current ones. If one has the key, it fails with the retryable `CONFLICT`.

**Cost.** One read barrier for each batch with such a row.

**Test.** `OpenLoadCatalogChangeTest.rowOfAddedPartitionFailsLoadRetryably`.
