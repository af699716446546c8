# A DELETE with a long list failed beside loads

- **Found by** `ConcurrentWriteTest.deletesAllRowsOfConcurrentLoadOrNone`. It is a regression of [WRITES-1](writes-1.md)'s fix: the release before
  it stored the predicate without a read, and succeeded in 5 of 5 runs.
- **Symptom.** With 60,000 values and continuously added partitions, the DELETE got error 1213. Reading the code showed a second case: after a load
  into a partition that took over 500 ms to read, the DELETE failed on `max_delete_predicate_bytes_per_node`, although its narrowed predicate fit.
- **Cause.** Each partition had its own query, whose cost depends on the list and not on the rows. A retry with a few dozen new partitions
  outlasted its 2 s hold. In the second case the retry gave the partition the whole predicate, and did not try again.
- **Fix.** Partitions with up to 100,000 rows and 256 tablets in total share one query, and its rows are assigned by their partition columns
  (`PredicateNarrower`). If the whole predicate does not fit, the changed partitions are read again.
- **Failed attempts.** Compiling the condition only once made no measurable difference, nor did allowing four slow attempts.
- **Cost.** In the second case, loads can be held for the full 2 s.
- **Remains.** [RC4](rc4.md)'s limit: beside continuous loads, the partitions that have to be read during the hold must take under 2 s.
- **Tests.** That test, which now accepts no conflict, and `DeletePredicateLimitTest.readsSlowPartitionAgainIfTheWholePredicateDoesNotFit`.
