# An index failed loads that would have succeeded without it

Found by an independent tester (a model) of the [secondary indexes](../secondary-indexes-test.md), before any release.

| Trigger | Cause | Fix |
|---|---|---|
| The segment's nodes fail during a write, and the partition's do not. Shown with `replication_num=1`, by a kill and by a pause. | Only a segment that was known to lack a majority was left out. A group of equal loads was not repeated. | A group that writes a segment is repeated after `REPLICA_UNAVAILABLE`. |
| `DROP INDEX` while an ungrouped load waits for a version. It failed with "partitionId=8 was dropped or truncated". Shown only in virtual time. | The segments were chosen before the wait. | They are chosen again after each wait. |

**What remains.** An ungrouped or streamed load still fails with the first trigger, and its retry succeeds. To commit, it would have to leave staged rowsets out of its commit record, which nothing does today.

**Tests.** `IndexedLoadTest`.
