# A streamed result failed after its tablets had moved

- **Found by** the [test of placement](../placement-test.md). On real processes, a client read a `UNION ALL` of a hot table slowly. Its second branch failed with `REPLICA_NOT_FOUND`, without any fault.
- **Cause.** A query took the newest placement only by starting again, which it cannot do after returning rows. A replaced replica is dropped after 5 s. Heat moves all replicas of a tablet within seconds.
- **Fix.** Once all known replicas of a tablet have failed, `ReplicaSelector` takes those of the newest image, at the query's version.
- **Test.** `DistributedQueryExecutorTest.followsAMovedTabletAfterReturningRows`.
- **Remains.** A replica on a node that joined after the query began is reached only by a restart.
