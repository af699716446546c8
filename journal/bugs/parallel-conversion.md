# Blocks on worker threads outlived their load's failure and its timeout

Found by an independent tester (a model), before the first release with parallel conversion. Both need a load above 8 MiB.

## A Kafka load was not repeated after a retryable failure

- **Symptom.** A load of the Kafka connector met a partition that DDL had added meanwhile, and its sender then stalled for 2 s. It got `Internal Error` with HTTP status 200 and
  stored no row, twice in two runs. With one row for the new partition, so that no later block failed too, it was repeated and succeeded.
- **Cause.** The route reads the rest of a failed attempt's body to repeat it. A stall there still ran the attempt's listener, which passed the pending blocks to the closed load.
  Their exception left the retry loop. By the code, blocks without an error could instead have reserved memory that nothing releases.
- **Fix.** `StreamLoader` removes the releaser, and the read-ahead, when it stops reading.
- **Test.** `ParallelConversionTest.repeatsKafkaLoadThatStallsAfterRetryableFailure`.

## Expressions ignored the timeout and the limit on CPU time

- **Symptom.** Rows with a costly `locate` in `columns` ended a load with `timeout:3` after 6 s. After 10 MB of cheap rows, a load with `timeout:5` had no reply for 120 s.
- **Cause.** Workers have no `RequestControl`, so nothing paused, isolated or stopped their expressions. They are virtual threads, so each also kept a carrier thread.
- **Fix.** The load's thread evaluates `columns` and `delete` before it hands a block over, and `where` when it takes the block back. Workers only convert columns, in linear time.
  A block with large derived values is converted inline, so that the pending ones stay within their reservation.
- **Cost.** Expressions no longer overlap with parsing; this was not measured. A lock had already kept one expression from running for two blocks at once.
- **Test.** `ParallelConversionTest.stopsExpressionAtTimeout`.
