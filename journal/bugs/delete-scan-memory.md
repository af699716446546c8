# A large predicate DELETE exhausted its coordinator's heap

Found once by `ConcurrentWriteTest.deletesAllRowsOfConcurrentLoadOrNone` on an overloaded machine, with 60,000 values and continuously added partitions.

**Probable cause.** The statement scanned each partition with its own query, and its cancellation hooks retained every closed result.

**Fix.** The hook holds its result weakly. In one DELETE over 400 partitions, the live heap after 4, 8 and 12 s was 105, 112 and 135 MB before,
and 97, 90 and 97 MB after. The exhaustion itself was not reproduced.

**Cost.** None.

**Test.** `QueryRunnerTest.statementDoesNotRetainClosedResults` shows the retention.
