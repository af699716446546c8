# A drained rack never became safe to stop

- **Found by** an independent tester (a model), who restarted three racks by the manual under two-phase loads. The builder had suspected the logs from reading.
- **Symptom.** With tables created during the first rack's drain, `SHOW STOP SAFETY` stayed false for the other two racks, in the 40 s that the script waited and minutes later.
- **Cause.** Such a tablet has two replicas in one rack. The move that separates them ran only on the rebalancer's sample, which leaves out three kinds of partition:

| Left out | For how long |
|---|---|
| Commit logs and redo logs | Until the purge. A replaced commit log stays as long as its partition. |
| A young partition with over 96 tiny versions, which is what loads make of a new one | 12 minutes |
| All but 512 random partitions of a large cluster | Until it is drawn |

- **Fix.** Each round begins with the partitions that have two replicas of a tablet on drained nodes (`DrainedPartitions`), from the replica index. A commit log waits for its base partition,
  because a writer would otherwise replace it on the same nodes in every round. The same script then had its racks safe after 0.3, 8.1 and 6.4 s, and none of 2,067 loads failed.
- **Test.** `DrainTest`, `RebalancerTest`. Both failed before the fix.
