# WRITES-5: a partial update took committed keys for new ones

**Found by:** an independent tester (a model) of the write path.

**Symptom:** After a `Publish Timeout`, an update of that load's keys that omitted a NOT NULL column was refused for good, or
dropped under `max_filter_ratio`.

**Cause:** `KeyLookup.rejectNewKeys` read the visible versions of the local image.

**Fix:** It waits for the committed versions of the partitions that its rows belong to, as the other lookups do. A timeout is
retryable.

**Cost:** One read barrier for each batch of such a load, and the wait for pending publishes. Not measured.

**Test:** `KeyLookupTest`.
